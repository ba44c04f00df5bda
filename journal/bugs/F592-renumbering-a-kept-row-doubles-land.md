# F592: Renumbering a kept row doubles land

**Found by.** The review of the latest fixes.

**How it shows.** Other work splits or deletes a lot, whose row stays because an editor has the working copy open. The crew renumbers that row. The lot then stands on top of its pieces, or is back, with no conflict and no word from `verify`.

**Cause.** A renumbering was saved as a deletion, which agreed with the other work, and an unrelated addition.

**Fix.** If other work has deleted the old key, the new one is a conflict between the lot and its absence.

**Test.** `renumbering_a_lot_that_other_work_has_removed_is_a_conflict`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

**What stays.** If the van has not heard of that work, the two deletions meet at a depot and agree. Naming the old key in `larch_parents` makes a rival split conflict.
Recording every renumbering so was weighed and not tried: it would store each lot of a renumbered district three times.

`a_renumbering_conflicts_with_a_split_that_it_had_not_heard_of` is expected to fail.
