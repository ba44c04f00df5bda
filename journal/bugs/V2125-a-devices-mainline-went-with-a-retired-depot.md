# V2125. A device's mainline went with a retired depot

**Found by** two independent tests, one of which reported it as V2126.

**How it showed.** A depot was replaced, or retired after a split, by the manual. A device's next corrections then conflicted with the values that they had replaced.

**Cause.** A device has only the hash of its ledger. A new depot copied only the ledgers that commits named, and depots that met did not exchange those of their time apart.

**Fix.** See [the design](../devices-ledgers.md). Depots that meet hand over their devices' ledgers, and a depot looks through its own past before it makes a footing.

**Test.** `a_depot_that_retires_hands_over_the_ledgers_that_it_gave` and `a_clone_makes_again_a_ledger_that_its_lost_source_gave`.
