# H665. A backup vouched for the rest of its second

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Work merged just after a backup, in the same second. The restored depot gave the old value for that second.

**Cause.** A time means the end of its second, and the backup read the clock after its moment.

**Fix.** It reads the clock first, and vouches only for the seconds before.

**Limit.** A plain copy has no date, and still answers for the second of its last step with that step.

**Test.** `a_restored_depot_refuses_just_the_dates_that_it_lost`.
