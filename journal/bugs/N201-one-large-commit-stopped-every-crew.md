# N201. One commit that a tight depot could not merge stopped every crew

**Found by** the review of the night.

**Cause.** A commit is admitted by its delta, but scattered edits rewrite far more. Every step then began with it, and its failure went to every waiting sync.

**Fix.** A step that fails for room is collected and halved, until it merges or one commit is left. That commit waits, with all that is built on it, and `status` and `/health` name it. A server tries it again once a quarter more room is free, and `integrate` always does. A failed try still fills the disk for a moment. Admission is unchanged, since only the merge can tell what it writes.

**Test.** `one_commit_holds_up_no_other`
