# Taking back just what was meant

Bugs R201 to R228 had three roots: review trusted a commit's marks, every withdrawal was final, and a commit forgot the saves that it was made of.

## Decisions

1. **A depot merges the longest start of a crew's waiting commits whose net effect passes.** Each key counts once for a date. A withdrawal of anything outside that start counts as a deletion or an overwrite. The start merges in one step.
2. **An operator can withdraw any write of a crew, whatever its mark.** A depot's revert cancels a crew's put-backs and reverts with a commit whose purpose is `Rejects`. Rule 6 merges that already, so there is no new rule of merging.
3. **A withdrawal marks every write of its target,** since an earlier withdrawal may yet be cancelled.
4. **A rejection releases no edit of the kind that it rejected.**
5. **A branch commits before a save that begins a new date.**
6. **A van that seals what may be a slip first commits the saves that it replaced,** from the log of moves. A commit may be a slip if it has 16 deletions or 256 edits, or passes a limit along with the van's day. The van also looks at every 500th save, since the log keeps 1,000.

## Tried in a model, and dropped

| Idea | What goes wrong |
|---|---|
| Net effect by values alone | A reverted deletion passes as a new key |
| Rejecting by net effect | Keys that were added and then wiped stay lost |
| Netting the whole day | A slow wipe of that morning's merged keys is never held |
| Netting before removing rejected writes | Rejecting a wipe releases a slip beneath it |
| One reason for all followers | Rejecting Monday's slip takes Tuesday's good edits |
| Committing before every replaced save | Adding and deleting 25,000 keys makes 25,001 commits |
| Committing at once before a save that replaces one of many | It was built. `revert` then missed most of what the crew took for one commit (S545, S546, S549) |
| The van saves replaced values again when it hears of a rejection | They are lost with the van, and it cannot see which keys were rejected. This was not modelled |

## Costs

- Values that once folded away now travel and stay in history.
- A large commit with a correction in it becomes two. Sealing on a van reads up to 1,000 saves again, and so does every 500th save. The table `review/own-day` is new.
- Only the first of those two commits is the twin of a disk image's commit. The image's other writes count as another crew's would.
- Some rejections need an `accept` afterwards.
- Undoing work that has merged counts towards the limits.
- A write that was made over a cancelled put-back conflicts with what returns.
- A depot reads the record of each merged commit that adds keys, to see whether those undo deletions.
- Promise 64 has an exception for operators.
- Policies are numbered more finely. A 0.3 depot's choice loses to an upgraded depot's that it has not heard of, even if it is later.

## What remains

- A save still folds away if 500 other saves pass between its replacement and the rest of the slip, if the slip overwrites its key twice, if a collection has dropped the log of moves, or if the disk has no room for a second commit.
- `revert` of an id leaves the commits that a new date or a 500th save made before it.
- A van of 0.3 or earlier still folds its saves. They never leave that van, so no depot can keep them.
