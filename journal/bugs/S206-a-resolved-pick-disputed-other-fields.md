# S206. A resolved cherry-pick disputed edits to other fields

**Found by** a review of merging.

**How it showed.** The office picked a change of owner, and resolved that conflict. Two crews' edits to other fields then became sides, and no side had both.

**Cause.** A join speaks for every field, and the resolution replaced it only where the sides differed.

**Fix.** Under rule 11, one side has all those edits, so choosing it loses nothing. The conflict itself remains. Letting the join give way was tried, and the crew model found lost values in its first sample, such as a copy's save.
A join does not record which fields it meant, so any such rule lets an edit replace a write that it never saw. The conflict is the safer answer.

**Test.** `crates/larchdb/tests/merging/fields_merge_one_by_one.rs`.
