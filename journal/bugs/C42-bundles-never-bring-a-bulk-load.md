# C42. Bundles never brought a van's bulk load to its restored depot

**Found by** the simulator: `--custody --replay 14000010`, one of 1,000 fresh seeds.

**How it showed.** The only depot was restored, and a van that used only bundles had a bulk load on a mainline that the depot no longer had. In every round the depot left that load for the next.
The van kept the work.

**Cause.** A bundle holds a bulk commit as a difference from some mainline. One for an unknown recipient guessed its maker's own, and made the same guess in every round.

**First fix, replaced.** A van whose mainline the depot lacked went back to the one that both had. That mended the seed, but the guess is wrong in other ways too: the load is barred, the depot
drops the common mainline between rounds, a silent third depot decides the base, or the carrier's mainline has forked.

**Fix.** Each reply that shows the guess to be wrong makes the next base shorter (`bundle/bulk_base.rs`). That ends, since every replica has the empty mainline.

**Test.** `crates/larchdb/tests/sync/a_bulk_load_always_finds_a_base.rs` scripts all five ways.

**Cost.** A load that falls back to the empty mainline travels whole.

**Another seed.** `--custody` seed 434 failed `ChangesAreKept` at `5e7e940`: a van had been given no copy of a depot's commit. It was not traced, and means something else in later builds.
