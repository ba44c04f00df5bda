# R2361. Rejecting a wipe lost the lots whose numbers were used again

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** The pieces of a later split merged over two of the wiped lots.

**Cause.** Only a later commit was held for building on rejected work.

**Fix.** So is a later save of the same commit.

**Test.** `pieces_that_took_the_numbers_of_wiped_lots_stay_held` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
