# S43. By field, a save was lost if a revert was merged between two edits of a guess

**Found by** an audit of the core. It is a gap in the fix of [S35](S35-guessed-field-that-mainline-has-too.md).

**How it showed.** A van reverted one commit on a local branch and another on its own, edited the record, merged the local branch, and edited it again. Mainline had a
record that nobody had saved, with no conflict.

**Cause.** A depot checks only the first of a run of edits on one guess. It ended a run at a withdrawal in the order of ids, but a merged one can have a lower id than the first edit.

**Fix.** An edit belongs to a run only if it had seen the edit before it, and no other write to the key that that one had not. This changes rule 2, which is in no release.

**Test.** `a_guess_is_checked_again_once_another_revert_has_been_merged`, in the model's `rare_meetings_end_right.rs`. Its history fails without the fix.

**Cost.** Each edit in a run is compared with the writes that the run had not seen.
