# A2337. A fetch did not renew the files that were here

**Found by** an independent test.

**How it showed.** A crew fetched a district that was already cached, and then another. The first was evicted ahead of older files.

**Cause.** A fetch renewed its files only if it had some to bring.

**Fix.** Every fetch renews them.

**Test.** `a_fetch_renews_files_that_are_here_already`.
