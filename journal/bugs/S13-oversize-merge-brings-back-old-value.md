# S13. A record too large to merge brought the replaced value back

**Found by** an earlier review.

**How it showed.** Two crews each filled a field with 33 MiB. The old record was a side of the conflict, and the one that reads gave.

**Cause.** With no field in dispute every claim decided, the old record's too, and each fell back to its own value.

**Fix.** The sides are then the newest writes that, as they stand, hold every field's latest values. That also keeps an undisputed edit where another field is disputed. It is part of [rule 1](../rule-1.md).

**Test.** In `no_merge_makes_a_record_that_nobody_meant.rs`: `a_record_too_large_to_merge_has_its_latest_writes_as_sides`.

**Cost.** None beyond the rule's.
