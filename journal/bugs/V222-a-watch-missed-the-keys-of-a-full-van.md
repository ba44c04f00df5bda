# V222. A watch missed the keys of a van that became full

**Found by** the review of devices, on the real programs.

**How it showed.** The watch went on, and never reported the last part.

**Cause.** It compared ranges only if both versions had some, and a full van has none.

**Fix.** No ranges count as every key, so the watch expires.

**Test.** `a_watch_is_never_silent_about_keys_that_it_has_not_seen`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
