# C371. A second copy waited though it fitted

**Found by** a review of the limits on room.

**How it showed.** A van with 98 MB free took no copy of a lone depot's commit of 10 MB.

**Cause.** Over a link, a van asked for no copy below 128 MiB, although each copy is also measured against the quota.

**Fix.** That floor is 64 MiB, which is what the small copies that come side by side can take. Above it the quota decides, as it does for bundles.

**Test.** `a_van_with_little_room_takes_a_second_copy_that_fits`

**Cost.** Copies can take up to half of such a van's room.
