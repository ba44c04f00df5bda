# C2341. A revoked van's last bundle never gave its photos

**Found by** an independent test.

**How it showed.** Its commit was accepted, and no `apply` took the files.

**Cause.** Only the commits of a revoked maker's bundle were read.

**Fix.** The files are read too. A depot takes one if a merged commit names it, and was signed by the key that attached it.

**Test.** `a_lost_vans_last_bundle_gives_its_files_once_its_commit_is_accepted`.
