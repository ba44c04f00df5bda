# T400: merging a barred commit stopped a depot's own work

**Found by** a review of the core.

**How it showed.** `merge` succeeded, and no later save on that depot reached mainline.

**Cause.** The branch was built on a commit that could not merge.

**Fix.** A default branch refuses to merge a barred commit, and names `accept`. Sound work that was built on one can still be merged, and waits as `status` says.

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator` in `a_member_stays_within_its_limits.rs`.
