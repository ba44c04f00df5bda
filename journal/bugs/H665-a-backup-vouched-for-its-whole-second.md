# H665. A backup vouched for the rest of its second

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Work merged just after a backup, in the same second. The restored depot gave the old value for that second.

**Cause.** A time means the end of its second, and the backup read the clock after its moment.

**Fix.** It reads the clock first, and vouches only for the seconds before.

A plain copy has no date, and at first still answered for the second of its last step. So did a disk image that took more steps before it learnt of its loss. Both now refuse that second.

**Test.** `a_restored_depot_refuses_just_the_dates_that_it_lost`, `a_plain_copy_refuses_the_second_of_its_last_step` and `an_image_that_has_taken_more_steps_refuses_the_second_of_its_last_old_one`.
