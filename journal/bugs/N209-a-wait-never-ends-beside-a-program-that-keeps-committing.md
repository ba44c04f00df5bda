# N209. A wait never ends beside a program that keeps committing

**Found by** the review of a record against the promises.

**How it showed.** A tracker committed every 0.4 s on a link with a round trip of 0.6 s. `wait --delivered` ran out of time, with the crew's work long in mainline.

**Cause.** A receipt counted only if the branch had gained nothing since the question. The van also asked only at a moment with no unsealed saves.

**Fix.** Beside a busy crew the van seals and asks anyway. The third receipt that newer work has overtaken ends the wait, and the command says so. `Wait::has_left_newer_work` tells a Rust program.
Waiting only for the work from before the wait was not chosen, since a driver may begin it hours before the link comes. Nor was holding the branch during the question, since saves must not wait for a link.

**Test.** `a_wait_ends_though_the_crew_commits_while_each_answer_is_on_its_way`

**Cost.** Beside such a program, a wait no longer covers the last round trip's saves. One new table. A device that reaches only a van still needs a moment with no unsealed saves.
