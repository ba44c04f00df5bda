# A223. Review still listed rejected keys as deleted

**Found by** the review of the status page. After the rejection of one range, it counted and listed the whole wipe.

**Cause.** It went by the commit's summary and change.

**Fix.** `held` and *Review* leave out rejected writes.

**Test.** `a_wipe_is_rejected_range_by_range_and_never_said_to_be_when_it_has_merged`.
