# A217. The disk alert ignored attachments

**Found by** the review of bug reports.

**Cause.** The metric counted only the store.

**Fix.** It adds attachments on the same disk. A volume of their own has its own metric and alert.

**Test.** `the_disks_use_counts_attachments`
