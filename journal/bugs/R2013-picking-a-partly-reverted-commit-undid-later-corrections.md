# R2013. Picking a partly reverted commit undid later corrections

**Found by** an independent test, with a script on real processes.

**How it showed.** The pick repeated the writes that had never been reverted.

**Cause.** It looked for reverts only if a rejection also named the commit.

**Fix.** A pick repeats only what any partial decision withdrew.

**Test.** `a_pick_overwrites_no_later_correction` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
