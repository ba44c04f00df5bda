# R2. After a wipe of small commits is accepted, another depot can hold the crew's later work

**Open.** It ends once the accepting depot has merged that work, or with another `accept`.

**Cause.** Depots tell each other what they have merged, and not which commit an operator accepted. So the second depot does not know where the day's totals started afresh.

**Tried.** Guessing that from what it would have held let a further deletion through in 3 of 600 histories: see [the design](../review-before-mainline.md). A fix needs acceptances to travel, signed.

**Test.** `an_accepted_wipe_of_small_commits_starts_the_totals_afresh_at_every_depot`, in `crates/larchdb/tests/a_slip_waits_for_an_operator.rs`, is expected to fail.
