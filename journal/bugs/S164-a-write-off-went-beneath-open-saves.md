# S164. A write-off went beneath open saves

**Found by** the crew model, at seed 173010967. No save was lost.

**How it showed.** A served crew has an open save. One step of mainline brings a commit, and the next has that commit written off. A branch should take such a step only once it has sealed, and this one took it at once.

**Cause.** The step was compared with the mainline on which the saves began, which never had the commit.

**Fix.** It is compared with the mainline that the branch shows.

**Test.** `no_write_off_goes_beneath_a_save_though_the_commit_came_after_it`.
