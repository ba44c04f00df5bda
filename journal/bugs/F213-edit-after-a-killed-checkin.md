# F213: Edits after a killed check-in were lost

**Found by.** The review of working copies.

**How it showed.** While an idle program had the replica open, take-backs counted as no edits.

**Cause.** The check-in looked for the killed one's token before taking any lock, and only a lock settles a dead writer's commit.

**Fix.** It looks under the branch's lock.

**Test.** `test_a_killed_checkins_save_is_found_while_an_idle_program_has_the_replica`, in `checks/tests/test_working_copies.py`.
