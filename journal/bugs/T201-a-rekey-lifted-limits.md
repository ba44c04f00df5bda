# T201: a new key lifted a member's limits

**Found by** a review of devices.

**How it showed.** A depot that had not heard of a read-only member gave it a key with no limits.

**Cause.** An unknown name got the default limits, which are none.

**Fix.** `rekey` shows the old certificate, in a new field of the request. Unless an operator stated the limits, the new key gets only what both it and the invitation allow. An invitation for an unknown van is refused without that certificate. So a 0.3 van, or `--keep-old-key`, needs stated limits there. A member that has kept a wider certificate can still show that one to a depot that has not heard of the change.

**Test.** `a_depot_that_has_not_heard_gives_no_more_than_the_old_key_had` in `a_member_stays_within_its_limits.rs`.
