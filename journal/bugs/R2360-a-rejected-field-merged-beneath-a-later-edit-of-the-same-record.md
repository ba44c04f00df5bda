# R2360. A rejected field merged beneath a later edit of the same record

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** By field, `reject --saves 0` freed a commit whose save 1 carried the blank owners on. No release has this bug.

**Cause.** The new rule let any later save of the same commit stand unreviewed.

**Fix.** A value that was saved over a rejected save stays held, as it does in a later commit. `revert` counts such keys.

**Test.** `an_edit_of_what_the_slip_wrote_gets_a_decision_of_its_own` in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`.
