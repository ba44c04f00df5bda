# R2012. A range cut a renumbering in two

**Found by** random stories, and then a script on real processes.

**How it showed.** `revert --prefix` and `reject --prefix` took the new key and left the old one deleted.

**Cause.** The range was applied key by key.

**Fix.** Both refuse a range that has only part of a split, join or renumbering.

**Test.** `no_decision_takes_part_of_a_renumbering` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
