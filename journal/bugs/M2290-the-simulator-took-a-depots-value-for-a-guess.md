# M2290. The simulator took a depot's value for a guess

**Found by** the simulator's sample of seeds: `larch-sim --replay 17 --arrears`, at commit b9ae21a7. The fault was in the check, and no save was lost.

**How it showed.** A depot had a pending put-back of its own commit. It then followed a mainline that held that commit and other work, so the key was marked provisional. Its crew saved the value that the key showed, and Larch made no commit. `SavesSurvive` failed, though the oracle agreed that the branch's commits merge to that value. Release 0.4.0 makes no commit there either, and its mainline gets the value.

**Cause.** The check demanded a commit wherever a branch withdraws a merged write. That is right for a van, which guesses what is left. A depot looks up the writers, so this save is like any other that changes nothing. Merging by field and missing history play no part. Seeds seldom get there, because a depot soon merges its own commits.

**Fix.** On a depot, such a save needs no commit if the oracle merges the branch's commits to just that value. Every later mainline with just those writers of the key must then show it. Vans are judged as before.

**Test.** `a_depot_that_saves_the_value_which_its_withdrawal_left_keeps_that_value`, with a put-back and with a revert. It fails in the same way under the old check.
