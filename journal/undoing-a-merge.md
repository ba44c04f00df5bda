# Undoing a merge

**The problem.** Release 0.1 undid every move the same way, by saving the old values. After a merge the branch still
had the merged commits among its ancestors, so those saves had "seen" another crew's work and replaced it on mainline,
with no conflict. Merging the same branch again then brought nothing. Both showed in four commands by hand. The
simulator had missed them because it accepted whatever an undo did.

| Option | Why not |
|---|---|
| Save the old values | The fault above |
| Withdraw the merged commits | It takes another crew's work from the whole fleet, when the crew only meant "not on my branch". That is `revert` |
| Go back to the earlier head, always | Once the commits have left they reach mainline anyway, and the undo has silently not happened. A later commit has them as parents |
| **Go back to the earlier head, until the branch commits, sends or moves** | Chosen |

**When is a commit sent?** Not when it is offered: a serving van offers from a view in memory, and writing to the disk before each
offer would slow every link. It is sent when a peer asks for it, or a bundle is written. Both first remove the merge's record, and undo
removes the same record, each by compare-and-swap, so exactly one wins and neither takes a lock. A commit whose merge was undone between the offer and the
request is answered as missing. A van with no recent merge pays one empty scan for each commit that it sends.

**The earlier head pins a whole version,** which on a van is a night's garbage. So each collection drops the heads that undo
can no longer reach, and the rest go with old mainlines.

**Moves of format 1** do not say whether they were merges, and hold no earlier head. Refusing them all would have taken undo from every
van on the day of its upgrade. One is undone only if it brought no value that a merge could have brought: none from a pending commit of
another branch, and on a local branch none of mainline's. That wrongly refuses a save that typed mainline's value back in on a local branch, which loses nothing.

## Undo after a copy's commits come back

A restored van takes back the commits that its lost disk made. They join its branch with no move in the log, and undo withdraws all of the crew's
writes from the undone save on. So it withdrew work that the log had never heard of. If that work was itself an undo of the same save, the new commit
changed nothing, had no value to be a side with, and mainline could end on another value than the van had shown.

| Option | Verdict |
|---|---|
| Leave an earlier put-back to the same state standing (074f3f9) | It mended one history, and the model found another. It still withdrew the copy's ordinary writes |
| Forget the log on noticing a copy | The original of two twins never notices one, and a restore alone harms no undo |
| Let a put-back carry a value though it changes nothing | A new stored form, for an undo that should not happen |
| **Forget the log when the branch takes on such commits** | Every other way for commits to reach a branch is a move, or ends undo already |

We wove undo, put-backs, reverts and another crew's edits around a backup, an image or a twin. The old build failed 5 of the first 1,500 such histories, and the new one none of 5,000.
