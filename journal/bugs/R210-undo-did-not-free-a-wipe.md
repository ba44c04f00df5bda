# R210. `undo` did not free a wipe of keys edited that day

**Found by** a review of merging, with a script on real processes.

**How it showed.** The crew undid its wipe, and its work stayed held.

**Cause.** For those keys the undo was a fresh write, and review looked only for marks.

**Fix.** Review counts the net effect of a crew's waiting commits on this depot's mainline (`review/net.rs`).

**Test.** `a_crew_frees_its_own_slip_and_it_counts_no_more`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
