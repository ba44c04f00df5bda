# T663. Vans kept a dismissed policy

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** After `members --dismiss`, a van's `policy` still gave the thief's.

**Cause.** His edition was still the highest.

**Fix.** Policies are [signed decisions](../decisions-are-signed-facts.md), and a dismissal names the ones that it ends. Signing the whole policy again with a higher number had caused [T772](T772-a-dismissal-replaced-another-depots-policy.md).

**Test.** `a_van_drops_a_dismissed_policy`.
