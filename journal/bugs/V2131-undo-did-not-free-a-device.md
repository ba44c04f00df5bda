# V2131. `undo` did not free a device from a commit that did not fit

**Found by** an independent test.

**How it showed.** A depot had no room for a mistaken import. After `undo`, every `sync` of the device still exited with 7, its good work stayed on it, and it got no news.

**Cause.** Only a van noted the refusal, and `undo` leaves a commit out only if that note is there. The refusal also ended the round before the device asked for its slice.

**Fix.** A device makes the same note wherever a depot refuses a delivery. It then takes its slice, and reports the refusal last, as a van does.

**Test.** `it_gets_news_from_a_depot_with_no_room_and_undo_frees_its_other_work`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
