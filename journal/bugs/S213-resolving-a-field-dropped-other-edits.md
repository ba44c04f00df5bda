# S213. Resolving one field dropped edits to the others

**Found by** following the manual's recipe for thousands of conflicts.

**How it showed.** `resolve --field owner --author van-1` undid the other crew's correction of `use`.

**Cause.** The field only selected conflicts, and the side was kept whole.

**Fix.** The choice covers only that field. Each other field takes the one edit that differs from the conflict's base. The conflict stays open if there are two, if a side is no record, or if the base cannot be trusted: none is recorded, a side equals it, or the fleet merges by field. A geometry is one field. Among three sides with different bases, an edit back to the oldest base's value still looks like no edit.

**Test.** `crates/larchdb/tests/merging/resolve_drops_only_what_was_chosen.rs`.
