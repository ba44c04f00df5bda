# N461. Syncs never bring a lost commit back through two vans

**Found by** the review of the core.

**How it showed.** A restored depot lacked a commit whose holder was three syncs away. It never came back, and no later work merged.

**Cause.** A van stored what a depot sought, but forgot another van's list when the link closed. Bundles stored both.

**Fix.** In a one-off sync, or with no way to a depot, a van tells how many vans each word has passed through. Its peer stores that with one hop more, as for a bundle, so the list dies out.

**Test.** `syncs_bring_a_lost_commit_back_through_two_vans_and_then_stop_asking`

**Cost.** Field 191 of the news. A van of 0.3 ignores it, and passes nothing on.
