# N610. A second wait made the first succeed without the latest saves

**Found by** the review of the fixes to N600 and N601.

**How it showed.** Beside a program that kept saving, a paused `wait --delivered` exited with 0 once a second wait had begun. `wait --current` always succeeded there, and only the command line mentioned the saves that it had left.

**Cause.** The server counted overtaken receipts in one record for all waits, and began again for each ticket. A wait took the lack of a count for success.

**Fix.** The server records only which commits a receipt covered. Each wait compares that with the branch as it returns, and counts its own attempts. The rule is the same for both goals and every interface.
So saves that are made while a photo is still on its way count too.

**Test.** `a_wait_ends_though_the_crew_commits_while_each_answer_is_on_its_way`. The simulator's `WaitsAreTrue` now demands all the work that the crew has when a wait succeeds.

**Cost.** `wait --current` beside a busy program exits with 11 unless it has `--except-local`. In 0.3 it went on until the program paused. One table replaces another.
