# N211. A bundle between two vans carried all the data

**Found by** the review of the night. The reply to a van that was two edits behind took 73.7 MB.

**Cause.** Joined steps jump over the earlier van's mainline, and large vans keep few others. With no mainline in common, the way started from the empty one.

**Fix.** The van that is ahead sends an [overlay](../overlays-between-vans.md). All of mainline still goes if it keeps no mainline from before the other van's,
if the overlay does not fit, or if either van runs an earlier release.

**Tests.** `vans_that_share_no_mainline_exchange_only_the_keys_that_have_lately_changed`, `an_overlay_that_does_not_fit_is_reported_and_the_next_round_brings_mainline`
