# L2800. A van brings back a deleted piece

**Found by** an independent test of resolving on vans.

**How it showed.** Lot 15 was a piece of an earlier split. One crew deleted it, and another split it. A van kept the deletion, and then the lineage without the second split. The whole lot was back, with no conflict. A depot leaves it deleted.

Random stories showed the same mistake once a ruling had left a deleted piece as a side: a van took that deletion for the ruling's own absence.

**Cause.** A van matched an absence by value, as it does a record. But the key had been absent before the first split too, and every absence looks the same.

**Fix.** A van [never matches an absence](../one-lot-at-a-time.md#what-a-van-is-sure-of). The ruling that knows whose it is notes that in the lineage. With no note, the van keeps the absence as a side, or refuses.

**Test.** `a_piece_whose_deletion_a_van_has_kept_stays_deleted` and `a_ruling_tells_vans_whose_absence_it_has_left_as_a_side`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
