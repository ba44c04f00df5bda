# F237: A deleted parent returned when its join was overruled

**Found by.** The review of working copies.

**How it showed.** One crew deleted 8, and another joined it with 7. The office overruled the join, and 8 was back with no conflict.

**Cause.** The two deletions agreed, so nothing in the data showed the first crew's.

**Fix.** The parent comes back only as a side against that deletion. A depot sees this when it resolves. For a van, [rule 12](../splits-and-joins.md#rule-12) does it when the resolution merges.

**Test.** `an_overruled_join_brings_a_deleted_parent_back_only_as_a_side`, in `larchdb/tests/land/splits_and_joins_lose_no_land.rs`.
