# V547. A `sync` beside a served device failed

**Found by** the review of the core, on the real programs.

**How it showed.** With a busy depot, `sync` often exited with 7, saying that a parcel "is not here". Nothing was lost.

**Cause.** Both links delivered one commit as one parcel, and the first to unpack it removed it.

**Fix.** Links take turns to fetch and unpack a commit, and each first looks whether it has arrived. Taking turns only to unpack was not enough: six fetches that began together left a damaged parcel in one run of eight.

**Cost.** A link may wait 40 s for another that is dead. That one gives up its turn once it has made no progress for 20 s. At first both then fetched, and could still collide on a slow link.

**Test.** `one_large_commit_may_be_delivered_on_several_links_at_once`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`, and the test in `crates/larchdb/src/sync/device/serving/turns.rs`.
