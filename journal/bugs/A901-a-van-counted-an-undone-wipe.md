# A901. A van counted an undone wipe

**How it showed.** A van's `status` gave 20 deletions where its depot gave none.

**Cause.** The count needed both commits, and a van has only the ledger.

**Fix.** The ledger [says what a commit takes back](../rejecting-a-span-of-saves.md#totals).

**Test.** `every_replica_counts_what_mainline_did`.
