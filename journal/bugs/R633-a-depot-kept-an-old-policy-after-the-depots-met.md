# R633. A depot kept an old policy after the depots met

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A van brought an eased policy. Older work was still held after the two depots had synced.

**Cause.** Only a local `policy` ended the former one, and any such change did.

**Fix.** A depot's word for the policy ends it. A local change eases only the limits that it mentions.

**Test.** `a_policy_from_a_van_counts_for_older_work_once_the_depots_have_met`.
