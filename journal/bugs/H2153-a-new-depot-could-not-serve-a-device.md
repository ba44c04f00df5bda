# H2153, H2154. A new depot could not serve a new device, or a new range

**Found by** an independent test.

**How it showed.** While a depot had history to come, every `clone --only` from it failed. So did each `sync` of a device that had added a range, if any old commit was an import.

**Cause.** Cutting a slice read old commits to improve it, with the call that refuses a commit which has yet to come.

**Fix.** It does without them, as a van that serves a device always has. The device gets a shorter trail, and hears of imports whether or not they touched its ranges. The same went for old deletions, a limited member's entries and a restored device's own commits.

**Test.** `it_serves_a_new_device_and_one_that_adds_a_range`.
