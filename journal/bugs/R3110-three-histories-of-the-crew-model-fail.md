# R3110. Three histories of the crew model failed

**Found by** searches of 1,000 histories of files and 2,000 of reverts, after the model had been made stricter. Their options were not noted, and finding them again took a search of its own.

## Seed 408: a file's deletion was in no commit

`larch-model --with files --from 408 --seeds 1`

**Cause.** JSON Lines exports of equal data have one id on every replica, so that dumps can be compared. A van heard that "its" export had been imported elsewhere, and took its own crew's edit for a repeat. A revert of the work that it agreed with then lost it.

**Fix.** Word of another replica's import proves no repeat, if this replica made such an export too.

**Cost.** If one dump is imported on another replica and then on the one that made it, both imports write. A revert of the first leaves the edits, as it does when the two had not heard of each other.

**Test.** `so_does_one_in_a_dump_that_another_van_has_made_and_imported_too`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

## Seed 1781: a van refused a save after a revert

`larch-model --only revert,undo,pairs --with revert,undo --from 1781 --seeds 1`

**Cause.** The fix of [R2514](R2514-a-van-refused-a-save-after-reverting-saves-that-cancelled-out.md) looked for another value among the saves that had cancelled out. Another crew had written that very value.

**Fix.** It also looks at the value that those saves began with.

**Test.** `so_can_one_whose_key_another_crew_has_given_the_value_between`, in the crew model.

## Seed 1888: a needless conflict, which is open

`larch-model --only revert,undo --from 1888 --seeds 1`

**Cause.** A revert marks a key whose saves had cancelled out, so that no other decision can uncover the first. The key is then provisional, and a save of its value is a write. The crew changed it and changed it back, and that write met another crew's.

Leaving the mark out would bring [R2362](R2362-a-wholly-reverted-commit-returned-through-a-rejection.md) back, and a van cannot tell that no such decision exists. The conflict has only values that somebody typed.

A later search found the same conflict after an import that declined the key, whose receipt makes the last save a correction.
It also found that such a mark can keep a field from a later revert, since each edit of a provisional record writes the fields that mainline has otherwise.

**Test.** `saves_that_cancel_out_after_a_revert_of_others_that_did_make_no_conflict` and the two after it, which are expected to fail.
