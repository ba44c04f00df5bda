# R2200. `reject` brought back a record that the crew had deleted on purpose

**Found by** reading the documented limits.

**How it showed.** A deletion beside a wipe, or in a commit behind it, was withdrawn too.

**Cause.** `reject` took every deletion that might belong to the slip.

**Fix.** If some saves pass a limit alone, only their deletions go, and the others stay held. In a wipe of small saves nothing tells the two apart, so `held` says `in_doubt` and how to spare them.

**The rest.** A meant deletion and a wipe of four keys, saved one by one, make the same commit as a wipe of five. So only a refusal can help, and it must refuse every wipe of that kind.
That was built: a plain `reject` asked for `--deletions` if they came from several saves, none of which passed a limit alone. It broke 10 of 148 tests of review, and the script that first showed R201, each of which rejects an ordinary wipe.
It was dropped. It refuses the commonest slip, and the operator would then give the option and get the same result. `held` already says so before the decision, and the guess errs towards keeping a record.

**Test.** `a_deletion_beside_a_wipe_waits_for_a_decision_of_its_own` in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`. The wipe in small saves is still open, as `checks/open_bugs/rejecting-a-slow-wipe-brings-back-a-meant-deletion.sh`.
