# T663. Vans kept a dismissed policy

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** After `members --dismiss`, a van's `policy` still gave the thief's.

**Cause.** His edition was still the highest.

**Fix.** The depot signs its own policy again, with the next number after his. So any later honest choice still wins.

**Test.** `a_van_drops_a_dismissed_policy`.
