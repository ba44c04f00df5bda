# F14. A program's list of edits was refused as an old export

**Found by** an earlier review.

**How it showed.** A day's JSON Lines rows were refused because a tenth of them repeated stored values.

**Cause.** That share made a file count as a copy of the data.

**Fix.** JSON Lines rows with no stamp are plain writes.

**Tests.** In `crates/larchdb/tests/cli/exports_of_other_replicas_undo_no_work.rs`: `a_list_may_repeat_stored_values_and_set_an_earlier_one`.
The first test, `a_list_of_edits_is_saved_as_it_is`, passes on `e7d3cb9` too.

**Cost.** A dump whose stamps have been stripped is saved as it is, old values and all, as in 0.1.
