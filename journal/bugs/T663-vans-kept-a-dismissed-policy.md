# T663. Vans kept a dismissed policy

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** After `members --dismiss`, a van's `policy` still gave the thief's.

**Cause.** His edition was still the highest.

**Fix.** A lone depot signs its own policy again, with the next number after his.

**Open** in a fleet with other depots, where that was tried and caused [T772](T772-a-dismissal-replaced-another-depots-policy.md).

**Test.** `a_van_drops_a_dismissed_policy`.
