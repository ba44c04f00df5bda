# V2137. A waiting device sent all its work again at each save (also V2136)

**Found by** an independent test.

**How it showed.** A depot lacked the device's mainline, so 1.5 MB of work waited there. Ten more saves cost 16 MB. The depot counted each copy against the device's share of its room, and in the end refused even one key.

**Cause.** The depot asked for any commit that waited for its ledger, since a delivery was the only way to hear what the commit had seen, and the only prompt to look for the ledger again.

**Fix.** It asks for such a commit only until it has heard what that had seen. An offer of the commit now prompts the second look.

**Test.** `work_that_waits_at_a_depot_is_sent_once`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
