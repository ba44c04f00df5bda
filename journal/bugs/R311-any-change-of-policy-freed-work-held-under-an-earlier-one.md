# R311. Any change of policy freed work held under an earlier one

**Found by** a review of the operator's tools, from reading the code.

**How it showed.** It was not seen on real processes. Holding one more member would have merged a wipe whose rejection was on its way, as in R220.

**Cause.** A change of policy forgot every earlier policy that still held work.

**Fix.** The change is applied to those too, so it eases only what it mentions.

**Test.** `an_eased_policy_does_not_overtake_a_rejection`.
