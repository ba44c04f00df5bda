# T577. A thief's policy freed held work

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A van brought the thief's `policy --off` to the recovered depot, and held work merged.

**Cause.** One doubted policy was kept for each key. The operator and the thief share that key.

**Fix.** Each edition is kept, and all of them tighten the policy.

**Test.** `a_thiefs_later_policy_frees_nothing_and_is_never_signed`.
