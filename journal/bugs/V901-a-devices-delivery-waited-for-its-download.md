# V901. A device's delivery waited for its download

**How it showed.** `wait --delivered` timed out on a device whose save was already in mainline, because a bulk rewrite of its ranges was still coming.

**Cause.** One task delivered, downloaded, and only then closed the waits.

**Fix.** Delivery has a task of its own. For a wait it also asks the depot whether that has all of the device's mainline. That is the fresh word that a wait needs, and it covers the commits that have merged.
If the depot lacks some, the wait is left to a round, which gives it those commits again.

**Test.** `a_wait_for_delivery_does_not_wait_for_a_download`.
