# T576. Repeating a policy signed the thief's

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** After the runbook's steps, the thief's limits were in the fleet's policy.

**Cause.** A change started from the policy as the doubted ones had tightened it.

**Fix.** It starts from the stored one. A doubted policy that would hold more stays in force until it is dismissed, or the whole policy is replaced. The warning gives its limits.

**Test.** `a_thiefs_later_policy_frees_nothing_and_is_never_signed`.
