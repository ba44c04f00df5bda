# C603. A round of bundles left a late revocation behind

**Found by** the review of the fixes to waits and handovers.

**How it showed.** A retiring depot revoked a van while its bundles travelled. The round ended with 0, and the other depot still let that van in.

**Cause.** `left_after_reply` compared commits, attachments and purges, but not members or policies.

**Fix.** A reply has its maker's facts, both policies and its latest acceptances of held work. Whatever the depot knows beyond those counts as unconfirmed, except a plain renewal.

**Test.** `decisions_that_are_made_while_a_bundle_is_on_the_road_are_unconfirmed`

**Cost.** Such a round exits with 11 and needs another, unless it has `--except-local`. No format changes.
