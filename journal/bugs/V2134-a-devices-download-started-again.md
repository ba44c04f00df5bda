# V2134. A device's download started again whenever mainline moved

**Found by** an independent test.

**How it showed.** A device had 1 MB of news to take over links that dropped after 300 kB, while a colleague edited its range. After 15 tries it had nothing. A van needed four.

**Cause.** Each round asked for the newest slice, whose delta was a new parcel.

**Fix.** The device stores the offer before it fetches a large delta. Its next round finishes that offer first, if the server still has the parcel, and then asks for what is newer.

Keeping the offer on the depot was the other choice. That would take memory for each absent device, and not outlast a restart.

**Cost.** A new table, `begun-slice`, and two more writes on the device for each delta of over 32 KiB.

**Test.** `its_download_goes_on_though_mainline_moves_between_links` and `it_begins_afresh_if_the_depot_has_dropped_that_download`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
