# Edits in files

**The problem.** Imports and check-ins each merged a row with the branch by values, and saved the result as a write that had seen the branch. So the same edits ended right if a crew checked in before it synced, and wrong if it synced first.
Seven bugs had that cause, from [F2058](bugs/F2058-a-checked-in-split-took-half-of-a-sale-back.md) to [F2067](bugs/F2067-a-check-in-kept-a-reverted-slip-alive.md).

**The rule.** A file's edit ends as a commit would that was made on the version which the file showed, and merges by field.

## Where the edit is merged

| Option | Result |
|---|---|
| Make a real commit on that old version | Not built. A commit names its mainline's ledger, which a van drops and another replica never had. One file's rows can be of several versions. So a second path would be needed for the usual old file |
| Commit every edit by field, in either order | [Built later, and undone](#every-edit-by-field) |
| **Merge on the branch in one function, and commit what values cannot say** | Chosen. `FileEdit::meet` serves imports and check-ins |

| What the edit meets | What is saved |
|---|---|
| Another outline or lineage | Its whole record, as a side |
| Other work on other fields | The merged record, in a commit that merges by field |
| The same edit | A commit whose old value is the file's, unless a copy of the file or the branch's own saves brought it |
| A conflict that has the same edit as a side | A join of that side |
| A key that its lot has left, if it is a deletion | The old lot, as a side against its absence |

A corrected outline in the file still merges with another crew's edit of a field, which the reference has always promised. A commit would conflict.

**What stays.** If other work changes a key and then writes the file's old value again, the edit replaces that value, where a commit would conflict. A van may get both writes in one step, which then shows nothing.
Only a commit on the old version would find that. A van knows which commits have come since an export, but not their keys. So it would have to mark every edit of such a file for the depot to judge, and show all of them as provisional. [A script](../checks/open_bugs/a-file-replaces-a-value-that-was-saved-again.py) shows it.

## Every edit by field

Only an edit that meets other work is committed by field. So in a fleet that merges whole values, an edit that is saved before a revert arrives keeps the reverted work, and one that is saved after does not. That was 2 of 600 random stories.

| Option | Result |
|---|---|
| Make a conflict if the revert arrives first | Not built. A van cannot tell which keys a revert wrote, and it would spoil the order that ends well |
| Commit every edit of a file's fields at once, by field | Built, and dropped. `larch commit -m` after an import then had nothing to commit |
| Note that the branch's saves are a file's, so that their commit merges by field | Built as 73bedfcd, and undone. Two crews' files then merged in such a fleet |

A second reader found that the last breaks a promise. A fleet leaves merging by field off when a record's fields must be checked together, and it would have got records that nobody had checked, every night. The bug needs a revert, so it is the lesser harm.

## Wrong guesses

- A deletion was first committed like any edit that agrees, so that a depot would set it against the renumbering. No conflict came: a depot takes a lone write at its word, even a marked one. So the file adds the side itself.
- That credited the lot to the crew that had deleted it, and `resolve --author` kept the wrong side. Rule 20 exchanges the authors.
- The commit by field cannot be in the save's own batch, since it must carry word of the import, which is read from the stored receipts. It follows under the same lock.

## Work that only the file has

| Option | Result |
|---|---|
| Save the edits, and leave the other rows as they are | Not built. The file would then show work of two replicas, and each could wipe the other's |
| Save the missing rows as plain writes | Not built. Somebody may have corrected them since |
| **Refuse, and with `--force` save each as a side** | Chosen |

Nothing in a row says whether it is ahead of the replica or behind. So the file notes the keys that were unmerged, and only those are suspected while the replica has the file's mainline.

## Checks

`a_files_edit_ends_as_a_commits_would.rs` plays each meeting by check-in and by import, in both orders. The crew model expects the new commits, and passed 500 histories with imports. Its office passed 400.
