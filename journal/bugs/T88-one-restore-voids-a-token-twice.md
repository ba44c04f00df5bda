# T88. One restore voided a depot's token twice

**Found by** the scenario `turmoil-of-depots`, on an overloaded machine. The code was the same in 0.2.

**How it showed.** A depot went back to a disk image. It made a new HTTP token, and some seconds later another, so a client that had read the first was refused again.

**Cause.** A peer first showed it a mainline that it had signed and lost. Then one of its own lost commits came back, and that sign did not ask whether the restore was known already.

**Fix.** A restore that was noticed after the commit was made explains it, as it already did for lost certificates. The depot still starts a new life.

**Test.** `its_own_lost_commit_does_not_void_the_token_a_second_time`.
