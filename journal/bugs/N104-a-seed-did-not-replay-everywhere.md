# N104. A simulator's seed did not replay exactly on every machine

**Found by** comparing fingerprints under `taskset`. Of seeds 0 to 19, 13 gave another trace on one core than on eight. So a test that passed on a few cores said little of its run on 32.

| Cause | Seeds | Fix |
|---|---|---|
| Three semaphores were sized by the machine's cores: for coding commits, serving devices and copying trees | Most | `larch_net::cores`, which is 32 in a simulation |
| A pass by ranges starts a pool of its own, whose threads wrote nodes in any order. Files then differed in size | 2 of 240, which write megabytes | `larch_tree::write_ranges_in_turn` |
| `--nights` used the shared pool, where other runs have a pool of one thread | None was seen to differ for this | It has one too |

The replay test had missed them, since both of its runs had the same cores and little data.

**Cost.** The simulator no longer runs the threaded form of that pass. The store's own fault tests do.

**Tests.** `a_seed_replays_exactly.rs` now plays each seed again on one core, and has those two large seeds.
