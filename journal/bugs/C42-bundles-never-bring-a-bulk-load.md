# C42. Bundles never brought a van's bulk load to its restored depot

**Open, and not traced.** The van keeps the work.

**Found by** the simulator: `--custody --replay 14000010`, one of 1,000 fresh seeds.

**How it shows.** The only depot is restored, and a van that uses only bundles has a bulk load on a mainline that the depot no longer has. In every round the depot leaves that load for the next, and its reply
has nothing. No fix was tried.

**Test.** `bundles_bring_a_bulk_load_to_a_restored_depot`, in `crates/simulator/tests/a_sample_of_seeds_passes.rs`, is expected to fail.

**Another seed.** `--custody` seed 434 failed `ChangesAreKept` at `5e7e940`: a van had been given no copy of a depot's commit. It was not traced either, and means something else in later builds.
