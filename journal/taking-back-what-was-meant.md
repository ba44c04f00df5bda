# Taking back just what was meant

Bugs R201 to R228 had three roots: review trusted a commit's marks, every withdrawal was final, and a commit forgot the saves that it was made of.

## Decisions

1. **A depot merges the longest start of a crew's waiting commits whose net effect passes.** Each key counts once for a date. A withdrawal of anything outside that start counts as a deletion or an overwrite. The start merges in one step.
2. **An operator can withdraw any write of a crew, whatever its mark.** A depot's revert cancels a crew's put-backs and reverts with a commit whose purpose is `Rejects`. Rule 6 merges that already, so there is no new rule of merging.
3. **A withdrawal marks every write of its target,** since an earlier withdrawal may yet be cancelled.
4. **A rejection releases no edit of the kind that it rejected.**
5. **A branch commits before a save that begins a new date.**
6. **Saves make one commit, and a van keeps what they replaced beside it,** if it may be a slip: it has 16 deletions or 256 edits, or passes a limit along with the van's day. Merging, twins, `revert` and `cherry-pick` never see those values.
7. **Only a rejection brings them back.** A value that a rejected wipe deleted is saved again. Nothing says where a slip of overwrites began, so each key's last three values and its first are only tagged.
8. **They outlast the log of moves.** Every 500th save takes them from the older half of the log. A collection leaves the moves that have them, and sealing borrows the reserve for them.
9. **A large commit whose replaced saves are kept names rule 3.** Any other is marked for the operator and the crew. A new rule would stop it at a 0.3 depot, and a link's version does not travel with a bundle or a carrier.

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
| A commit of the replaced values, beneath the crew's own | It was built. Drafts then merged, made put-backs and hid twins ([S621 and six more](bugs/S621-drafts-became-a-commit.md)) |
| Carrying the replaced values in the commit, as marks | Not built. They would outlast the van, but every reader of marks would have to pass over them, and a 0.3 depot could merge no such commit |

## Costs

- Replaced saves are only on the van until it has heard of the rejection. It keeps them and their commit's change for a week, or while that is unmerged.
- Sealing a large commit on a van reads up to 1,000 saves again, and every 500th save reads 500.
- On a van whose saves are many, or large enough for a slip, deleting an unsent value may free its room only after a sync. `undo` frees it at once.
- Some rejections need an `accept` afterwards.
- Undoing work that has merged counts towards the limits.
- A write that was made over a cancelled put-back conflicts with what returns.
- A depot reads the record of each merged commit that adds keys, to see whether those undo deletions.
- Promise 64 has an exception for operators.
- Policies are numbered more finely. A 0.3 depot's choice loses to an upgraded depot's that it has not heard of, even if it is later.

## What remains

- A value that was neither a key's first nor among its last three is not kept. Nor is one for which a full disk has no room, and that commit is marked.
- A van that is lost before it hears of the rejection takes the replaced saves with it.
- `revert` of an id leaves the commit that a new date made before it.
- A van of 0.3 or earlier still folds its saves. They never leave that van, so no depot can keep them or name them. Its commits are marked.
