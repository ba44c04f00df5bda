# R222. A deleted district merged under the default policy

**Found by** following the manual as a user.

**How it showed.** The deletion of a whole district was not held.

**Cause.** In a large fleet one district is under 25% of the keys.

**Fix.** Over 10,000 deletions in a day are held, whatever share they are.

**Test.** `the_default_policy_holds_a_wipe_and_no_ordinary_day`, in `review/limits.rs`.
