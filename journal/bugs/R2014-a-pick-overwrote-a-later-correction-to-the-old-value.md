# R2014. A pick overwrote a later correction to the old value

**Found by** random stories, and then a script on real processes.

**How it showed.** The correction was replaced, with no conflict.

**Cause.** The pick compared values, and never asked who had written the key.

**Fix.** It joins any key that has a standing write which the commit had not seen. A van lacks other crews' commits, and knows only that its own revert changed nothing there.

**Test.** `a_pick_overwrites_no_later_correction` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
