# V3082. A van's unproven offer could pass for a depot's

**Found by** an independent reading of the fix for [V2134](V2134-a-devices-download-started-again.md). No release had it.

**How it showed.** By reading: a device stores an offer before it checks the van's proof. After a cut it finished that offer with any server that had the parcel, and asks a depot for no proof.

**Cause.** The stored offer did not say who had made it.

**Fix.** It has the server's key, and is finished only with that server.

**Test.** `it_finishes_no_vans_offer_on_a_depots_word`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
