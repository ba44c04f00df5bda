# R2008. Rejecting two wipes dropped a survey between them

**Found by** an independent test, with a script on real processes.

**How it showed.** The lot returned to its value from before the survey, and nothing stayed held.

**Cause.** A mark could cut only the lowest commit that it named.

**Fix.** A mark lists saves for each commit. The survey stands, and is held since it was made on rejected work.

**Test.** `a_survey_between_two_wipes_outlasts_their_rejection` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
