# R214. Rejecting a second range succeeded and left it deleted

**Found by** a review of merging, with a script on real processes.

**How it showed.** The second `reject --prefix` said that the commit was rejected already.

**Cause.** The first had brought the rest under the limit, so it merged. The answer ignored the range.

**Fix.** A rejection keeps the crew's other edits of that kind held for another decision. `reject` refuses a range that has merged.

**Test.** `a_wipe_is_rejected_range_by_range_and_never_said_to_be_when_it_has_merged`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
