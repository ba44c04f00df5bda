# R2027. Rejecting one commit cancelled a later revert

**Found by** a second reading of the changed checks, with a script on real processes.

**How it showed.** A typo that its crew had reverted came back.

**Cause.** `reject` took any later commit that dropped no value, and a revert has none.

**Fix.** A plain `reject` leaves later reverts alone.

**Test.** `a_plain_rejection_leaves_a_later_revert_alone` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
