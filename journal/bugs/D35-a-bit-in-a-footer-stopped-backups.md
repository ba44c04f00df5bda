# D35. One wrong bit in a footer stopped every backup, while `verify` found nothing

**Found by** the sweep of flipped bits.

**How it showed.** `backup` said that a node failed its checksum and advised a repair, which said that all was sound.

**Cause.** A read checks an entry against its parent's link. A copy checked it against the fingerprint in its row, which nothing else reads.

**Fix.** A copy that meets such an entry works the fingerprint out from the entry itself.

**Tests.** `one_flipped_bit_costs_nothing` in `crates/larchdb/tests/every_fault_in_turn`.

**Cost.** None.
