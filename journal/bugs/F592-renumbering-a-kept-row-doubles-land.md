# F592: Renumbering a kept row doubles land

**Found by.** The review of the latest fixes.

**How it shows.** Other work splits or deletes a lot, whose row stays because an editor has the working copy open. The crew renumbers that row. The lot then stands on top of its pieces, or is back, with no conflict and no word from `verify`.

**Cause.** A renumbering was saved as a deletion, which agreed with the other work, and an unrelated addition.

**Fix.** A check-in records each renumbering in the lineage, so it [conflicts as a split does](../land-that-moves.md), whether or not the van has heard of the rival.
An earlier fix put only the new key in conflict. Keeping that side doubled the land, as when a lost upload was sent again.

**Test.** `a_renumbering_conflicts_with_a_split_that_it_had_not_heard_of` and `renumbering_a_lot_that_other_work_has_removed_is_a_conflict`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

An unheard deletion conflicts too, in `a_deletion_conflicts_with_a_renumbering_that_it_had_not_heard_of`.
