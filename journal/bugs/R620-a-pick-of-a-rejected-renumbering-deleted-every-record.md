# R620. A pick of a rejected renumbering deleted every record

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A crew copied records, committed, and deleted the old keys. After `reject` and `cherry-pick` they were under neither key.

**Cause.** `reject` also reverted the commit of copies, and the pick repeated only the deletions.

**Fix.** `reject` withdraws copies only in a commit whose deletions it withdraws. It names the others.

**Test.** `a_pick_of_a_rejected_renumbering_leaves_every_record`.
