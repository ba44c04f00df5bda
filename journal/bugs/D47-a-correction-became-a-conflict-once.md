# D47. A correction became a conflict with a rescued edit, once

**Open, and not reproduced.** Nothing was lost.

**Found by** running the tests many times. `corrections_hold_although_the_van_has_saved_that_commit_again` failed once on a busy machine: two corrected keys also had the van's
older value as a side. It then passed 568 runs of 568, 120 of them starved of processors.

**Likely cause, from reading.** The log shows that the van withdrew its original commit, and not its stand-in. It does that if its mainline has the original and not yet the correction.
`sync` updates the branch once at its start, while mainline's steps are already arriving, so that update can fall between those two steps.

**Not fixed.** Waiting for the download first would let a full disk stop the van's upload. Putting off the withdrawal changes which joins it takes to be shown. The result is the same conflict as when
the correction is made while the van is out of touch, and with no way to repeat the fault, neither change could be shown to help.
