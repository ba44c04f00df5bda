# T579. Narrower limits stranded a photo

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A van was made read-only and its commit was accepted, but the depot refused the bytes.

**Cause.** The upload was judged only by the member's new certificate.

**Fix.** A member may send its own attachment if mainline has ever referred to it.

**Test.** `a_photo_follows_its_accepted_commit_after_the_limits_have_narrowed`.
