# S215. A filter by field missed conflicts, and found false ones

**Found by** a review of merging.

**How it showed.** `--field` missed a field whose object was null on one side, or five levels deep. It took `1.50` and `1.5` to differ.

**Cause.** It used the comparison that is made for showing a diff, which goes by text.

**Fix.** Conflicts have their own comparison, by value and up to 16 levels deep.

**Test.** `crates/larchdb/tests/merging/resolve_drops_only_what_was_chosen.rs`.
