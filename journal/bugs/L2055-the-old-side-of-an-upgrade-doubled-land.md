# L2055: The old side of an upgrade doubled land

**Found by.** A second reading of the changed checks.

**How it showed.** A van of 0.2 resolved two splits of 0.3, and a bundle carried that over. Four pieces stood, and `verify` named none.

**Cause.** Those commits must merge as they did ([F235](F235-resolving-rival-splits-on-0.2-leaves-both.md)), and the lineage had no trace of the loser.

**Fix.** A depot's `verify` reads the sides that the resolution found, and names the loser's pieces. They still stand until somebody deletes them.

**Test.** `sync/src/tests/rule_12_keeps_rival_splits_open.rs`.
