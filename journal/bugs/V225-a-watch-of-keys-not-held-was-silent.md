# V225. A watch of keys that were not held stayed silent

**Found by** the review of devices, on the real programs.

**How it showed.** It ran until the device's branch next moved.

**Cause.** The range was checked only with each change.

**Fix.** The command line, HTTP and Python check it as the watch starts.

**Test.** `a_watch_is_never_silent_about_keys_that_it_has_not_seen`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`. Also `test_a_key_that_is_not_held_is_never_absent`, in Python.
