# N635. A lost commit was never called missing, if a peer had once been sending it

**Found by** the review of the core.

**How it showed.** A depot was restored while it was sending a commit. The other's `status` went on saying that it had the commit, and never advised a write-off.

**Cause.** The note of a sender was dropped only when the commit arrived.

**Fix.** It is also dropped once that peer has offered all that it has, and the commit is not among that. A fetch that keeps failing still counts as an offer. `status` ignores a revoked sender.

**Test.** `a_commit_is_missing_once_its_sender_lacks_it_or_is_revoked`
