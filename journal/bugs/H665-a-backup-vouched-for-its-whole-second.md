# H665. A backup vouched for the rest of its second

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Work merged just after a backup, in the same second. The restored depot gave the old value for that second.

**Cause.** A time means the end of its second, and the backup read the clock after its moment.

**Fix.** It reads the clock first, and vouches only for the seconds before.

A plain copy has no date, and at first still answered for the second of its last step. It now refuses that second too.

**Open.** By reading, a disk image that takes more steps before it learns of its loss still answers for that second.

**Test.** `a_restored_depot_refuses_just_the_dates_that_it_lost` and `a_plain_copy_refuses_the_second_of_its_last_step`.
