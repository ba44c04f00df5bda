# L3321: A limited crew's revert of its split conflicted

**Found by** an independent test.

**How it showed.** A lot had come from another range. A limited crew split it, synced and reverted the split. The lot's lineage was then in conflict, though nobody else had worked on it.

**Cause.** The crew holds that lineage without the parent's name, and its note of the revert was written over that value. A write replaces only what it was shown, so the real lineage stayed as a side.

**Fix.** A limited member's write of a lineage also replaces one that differs from what it was shown only in those names.

**Test.** `a_limited_crew_reverts_its_split_of_a_lot_whose_parent_it_may_not_know`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
