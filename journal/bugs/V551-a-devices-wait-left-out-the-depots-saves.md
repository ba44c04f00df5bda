# V551. A device's `wait --current` left out the depot's saves

**Found by** the review of the core, on the real programs.

**How it showed.** The office saved a key and opened a transaction. The device's wait exited with 0, and the device read the old value.

**Cause.** The depot could not seal its saves, and its answer to a device did not say so.

**Fix.** The answer says so, and the wait stays open. The device still gets its slice, and is told to ask again after 3 s.

**Cost.** A new field in `Answer::Same` and `Answer::Newer`, which both ends must know. While the transaction lasts, a device with an open wait makes a round every few seconds.

**Test.** `a_device_is_not_current_while_a_transaction_holds_back_the_depots_saves`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
