# A2337. A fetch did not renew the files that were here

**Found by** an independent test.

**How it showed.** A crew fetched a district that was already cached, and then another. The first was evicted ahead of older files.

**Cause.** A fetch renewed its files only if it had some to bring.

**Fix.** Every fetch of several files renews them. The first fix did so for a single file too, and a second independent test showed that a plain read then failed on a read-only mount (A2379).

**Test.** `a_fetch_renews_files_that_are_here_already`.
