# T772. A dismissal replaced another depot's policy

**Found by** a review of the fix for [T663](T663-vans-kept-a-dismissed-policy.md), which caused it.

**How it showed.** A depot that was cut off held a member. After `members --dismiss` at another, that member's work merged.

**Cause.** The dismissal signed a stale policy above the thief's, and so above any honest choice that came before his.

**Fix.** Only a lone depot signs again.

**Test.** `a_dismissal_replaces_no_other_depots_choice`.
