# F390: One of two children with the same key was dropped

**Found by.** The random histories of splits, joins, undos, reverts and resolutions.

**How it showed.** `Branch::supersede` was given two different records under one key, and saved only the last.

**Cause.** They were collected into a map.

**Fix.** It refuses them.

**Test.** `histories_that_once_lost_or_doubled_land`, in `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.
