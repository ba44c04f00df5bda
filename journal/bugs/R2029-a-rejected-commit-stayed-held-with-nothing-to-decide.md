# R2029. A rejected commit stayed held, with nothing to decide

**Found by** an independent test, with a script on real processes.

**How it showed.** `held` listed it, and `reject` did nothing.

**Cause.** It was given the reason of a later commit that shared its rejection.

**Fix.** It waits behind that commit, and only the later one is listed.

**Test.** `a_survey_between_two_wipes_outlasts_their_rejection` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`, and `checks/tests/named_saves/a-rejected-import-does-not-stay-held.sh`.
