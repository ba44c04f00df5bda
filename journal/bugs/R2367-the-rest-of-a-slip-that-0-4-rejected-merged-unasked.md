# R2367. The rest of a slip that 0.4 had rejected in part merged unasked

**Found by** a second reading of the fix, with a script on real processes. No release has this bug.

**How it showed.** 0.4.0 rejected one range of a wrong import. After the upgrade, rejecting another save merged the rest of the import.

**Cause.** Review learnt of a narrowed rejection only from rule 17.

**Fix.** If a rejection of 0.4 took overwrites, whatever is left of the saves that it took for the slip stays held.

**Test.** `the_rest_of_a_slip_that_was_rejected_in_part_stays_held`, on a stored depot of 0.4.0.
