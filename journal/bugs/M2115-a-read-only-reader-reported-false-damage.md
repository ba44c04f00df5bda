# M2115. A read-only reader called a sound replica damaged

**Found by** an independent test.

**How it showed.** `get` through a read-only mount exited with 8 and advised `salvage`, in about one read of 100 beside frequent collections.

**Cause.** Such a reader takes no lock, so the owner could seal and shorten the log while it was being read.

**Fix.** A failure to open counts only if it comes twice, with the same log in place before and after. Otherwise the reader starts again.

**Test.** `it_opens_whenever_the_owner_changes_logs`.
