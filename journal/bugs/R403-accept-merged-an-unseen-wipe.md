# R403. `accept` merged a wipe that `held` never showed

**Found by** a review of the core, with a script on real processes.

**How it showed.** The operator accepted one small edit. A wipe that had arrived since merged with it.

**Cause.** `accept` covered all the crew's later commits.

**Fix.** It covers only those that are named, singly or as `FIRST..LAST`, and those that one rejection ties to them. A script that accepted only a held member's first commit must now name the rest.

**Test.** `an_acceptance_covers_only_the_commits_that_it_names`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
