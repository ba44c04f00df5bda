# R1. Weeks of ordinary work that are sealed at once count for one date, and can be held

**Open.** A hold loses nothing, and `accept` ends it.

**Cause.** A commit has its first and last save's times, and no counts for the days between.

**Not tried.** Dividing by the days that it spans would let a real slip through. Sealing at each change of date would mend it, but then `undo` of yesterday's saves would be a withdrawal, and every van would make more commits.

**Test.** `ordinary_days_that_are_sealed_together_are_not_held`, in `crates/larchdb/tests/a_slip_waits_for_an_operator.rs`, is expected to fail.
