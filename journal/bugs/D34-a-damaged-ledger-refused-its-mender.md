# D34. A replica with a damaged ledger could not greet the peer that would mend it

**Found by** the sweep of flipped bits, in 4 of its 840 spots.

**How it showed.** `verify --repair-from` failed with "damaged" if the peer had uncommitted saves.

**Cause.** Such a peer asks in its greeting whether it is a copy, and the answer is read from the ledger.

**Fix.** A damaged ledger answers that it knows of no copy, as any peer does that has not heard of one.

**Tests.** `one_flipped_bit_costs_nothing` in `crates/larchdb/tests/every_fault_in_turn`, with `FAULTS=all`.

**Cost.** A disk image that meets only such a peer learns later that it is a copy.

The next whole sweep found one more way: a greeting that brought a revocation sifted the inbox, which reads the ledger. Damage now only
puts that off until the next merge.
