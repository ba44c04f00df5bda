# D47. A correction became a conflict with a rescued edit, once

**Found by** running the tests many times. `corrections_hold_although_the_van_has_saved_that_commit_again` failed once on a busy machine: two corrected keys also had the van's
older value as a side. It then passed 568 runs of 568. Nothing was lost.

**Cause.** `sync` updates the branch while mainline's steps are arriving. If that fell after the step with the van's original commit and before the correction's, both copies of the edit
looked untouched, and the van withdrew the original. The correction had seen only the original, so the stand-in stayed beside it.

**Fix.** If mainline has the original and not the stand-in, others can be correcting only the original. So the stand-in gives way on the keys that still show its value,
unless a local branch or tag is built on it. The result no longer depends on the step at which the branch follows.

**Options not taken.** Waiting for the download first would let a full disk stop the van's upload. Putting off the withdrawal changes which joins it takes to be shown.

**The limit.** The van chooses from what it has seen. A correction that saw only the withdrawn copy, and that the van hears of after choosing, is still a conflict.

**Test.** `they_hold_too_if_the_van_stops_at_the_mainline_before_them` in `no_damage/saved_again.rs` brings the first step by bundle, and so meets that order every time.
