# D2108. Nobody named work that got past a hold or a revocation (also U2144)

**Found by** an independent test.

**How it showed.** A depot that had not heard of `--hold-member`, or of a revocation, merged the member's commit. It then merged everywhere, as it must, but no `status` said so.

**Cause.** The warning came from signed holds, and only holds for passing a limit were signed.

**Fix.** A held member's first commit gets a signed hold too, which binds only while the policy names that member. A depot that merges, on another's word, a commit of a key that it had revoked itself signs the same warning. Only the revoker does that: a depot that was away cannot tell whether the commit merged before the revocation.

A second independent test found a false warning if an operator had accepted the barred commit at another depot (D2373). That is now signed too.

**Test.** `a_held_members_commit_is_named_if_it_merged_elsewhere_with_no_decision` and `a_revoked_members_commit_is_named_if_it_merged_elsewhere`.
