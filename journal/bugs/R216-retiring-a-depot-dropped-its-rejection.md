# R216. Retiring a depot dropped its rejection of a range

**Found by** a review of merging, with a script on real processes.

**How it showed.** `accept` of the rest, at another depot, deleted the rejected range too.

**Cause.** The rejection waited behind the rest, so it was barred with its depot's key.

**Fix.** `accept` refuses until the barred rejection is accepted or written off, and names it.

**Test.** `accepting_the_rest_of_a_wipe_waits_for_a_retired_depots_rejection`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
