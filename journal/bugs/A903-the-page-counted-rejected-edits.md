# A903. The page counted rejected edits

**How it showed.** A rejected overwrite counted twice. A wipe that was accepted and then rejected counted as deleted. The lists of held work ignored a partial rejection.

**Cause.** Only deletions were corrected, and only within one step of mainline.

**Fix.** Every withdrawal [corrects its targets' counts](../rejecting-a-span-of-saves.md#totals), whenever it comes. The lists subtract what has been rejected.

**Test.** `every_replica_counts_what_mainline_did`.
