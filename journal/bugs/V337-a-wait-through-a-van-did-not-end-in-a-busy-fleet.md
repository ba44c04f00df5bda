# V337. A device's wait through a van ended only by luck in a busy fleet

**Found by** reading the known issues.

**How it showed.** With three writers at the depot, six runs of `wait --current` took up to 18 s. They now take up to 2 s.

**Cause.** A device cannot compare ledgers, so it needed the very mainline that the depot's receipt named. The van was always just before or after that.

**Fix.** The device follows the van until it has a longer mainline. It then asks whether the same depot has had that one too, which proves that it has all of the shorter.

**Cost.** A second receipt.

**Test.** `a_wait_to_be_current_ends_through_a_van_while_mainline_keeps_moving`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
