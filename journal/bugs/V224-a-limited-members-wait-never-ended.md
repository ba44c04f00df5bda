# V224. A limited member's wait never ended through a van

**Found by** the review of known faults, on the real programs.

**How it showed.** Its work merged, and `wait --current` ran out.

**Cause.** No van may give it mainline, and nothing told the wait.

**Fix.** Once a depot has confirmed its work through the van, the wait fails with exit code 7 and says why.

**Test.** `a_limited_members_wait_says_that_no_van_can_end_it`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
