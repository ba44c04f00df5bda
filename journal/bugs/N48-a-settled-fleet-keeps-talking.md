# N48. A fleet that had settled did not go quiet

**Open, and not traced.** Every replica has the right mainline.

**Found by** the simulator: `--replay 14101699`, one of 3,000 fresh seeds.

**How it shows.** Just after a fourth depot is cloned, the fleet settles. It then exchanges 417 kB and makes 26 disk operations in under three minutes, with no event. No fix was tried.

**Test.** `a_fleet_with_a_newly_cloned_depot_goes_quiet`, in `crates/simulator/tests/a_sample_of_seeds_passes.rs`, is expected to fail.
