# F235: Resolving rival splits on 0.2 left both

**Found by.** The review of the manual.

**How it showed.** A 0.2 van resolved the lineage, and all four pieces stood with no conflict.

**Cause.** 0.2 knows nothing of lineage, so it deleted no pieces.

**Fix.** Under [rule 12](../splits-and-joins.md#rule-12) that write does not count, and the conflict stays open.
If 0.3 made every one of the splits, it still counts, since those commits must merge as they did.

**Test.** `larchdb/src/tests/rule_12_keeps_rival_splits_open.rs`. A 0.2 van no longer hears of new splits, since [links join one generation](../one-generation-on-a-link.md).
