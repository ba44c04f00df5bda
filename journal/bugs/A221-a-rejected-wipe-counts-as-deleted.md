# A221. A rejected wipe counted as deleted

**Found by** the review of the status page. *Tonight* and `status` named the van of a rejected wipe as the night's greatest deleter.

**Cause.** They added up the summaries of commits.

**Fix.** Each step of mainline notes the deletions that are withdrawn within it, and the reports leave those out. That costs a lookup for each commit that a report reads.
A van that lacks the rejection goes by its number of keys. One that lacks another crew's `undo` still counts that wipe.

**Test.** `a_rejected_or_undone_wipe_does_not_count_as_deleted`.
