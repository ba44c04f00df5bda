# N2172. A van forgot the other depots

**Found by** an independent test of 0.4.0.

**How it showed.** A van dialled only its dead depot, although it knew the others. N2173 to N2176 are the same bug. The triggers were a `sync` by another address, a clone by host name, a new public address, a depot's new key, and a revoked depot that answered.

**Cause.** Learned depots stood in only for a `--peer` that was known for a depot's. A van kept one such address for each depot, noted none in a clone, and dropped it when a key that it did not know yet answered there.

**Fix.** A member keeps every address at which a depot has proved itself, and notes it after the greeting. Nothing removes one.

**Test.** `a_member_dials_every_depot_it_knows`.
