# D101: a depot stood still, twice

This was seen on [the unreleased work](../the-unreleased-work.md), whose sweep and chunked writes are in no release. Whether 0.3 has it too is not settled.

**Open, and not reproduced,** so it has no test. Both times were among four runs of `benches/night.py` at 300 million keys with the sweep. Both had a trial of huge pages, which was then dropped.

1. A step of three commits took 11 s. Decoders ran on for two seconds, and then the depot used no processor and no disk for nine. It then finished the night.
2. Held to 6 GiB, the run had not ended after 172 s, when the depot was using no processor and no disk. Its log was not kept. Without the limit its peak was 5.0 to 5.4 GiB.

Eight runs of 48 commits on 30 million keys showed no such stop, on an overloaded machine. Three ended, and three were stopped after 50 s. The system killed the two that were held to 1 and 2 GiB with 32 cores.
If it comes again, take every thread's stack, and `/proc/PID/task/*/stack`.

## What has been tried since

**A slow sync looks like the first.** With syncs held for nine seconds by `strace -e inject`, this build and 0.3 both ran on briefly, then used no processor and no disk, and then finished. That does not prove it was the cause.

**The second was not the script waiting for a dead depot.** When its depot is killed, the script ends within two seconds. But it did not say why, it hid the depot's failures and lost links,
and it set the limit only after the depot had started. All three are mended.

**Reading found no deadlock** in the sweep, the chunked writer or the limit between depots. A commit takes a link's or a lane's room, then a coder's turn, then a place to be stored, and never waits for one while it holds a later one.
One hazard is as in 0.3: `sites::read` holds a turn at the disk across work in a thread pool, which could cost ten seconds. It needs a commit of several blocks, and has not been seen.

**The sweep's memory was not bounded as intended.** Kept leaves were. But each of two lanes had a whole share for old values, at 1 KiB each, and an entry can have 2. A lane now has a quarter as many, or room for the largest commit.

These are single runs of 48 commits on a loaded machine, with 15 million parcels or 1.44 million features. All ended. A cell is the peak in MiB, and the KB read for each edit.

| Data | Limit, GiB | Cores | 0.3 | The sweep | With smaller lanes |
|---|--:|--:|--:|--:|--:|
| Parcels | 1 | 4 | 804; 9.6 | 882; 11.4 | |
| Parcels | 1 | 7 | | | 856; 12.2 |
| Parcels | 2 | 4 | 722; 4.5 | 1,206; 4.0 | |
| Parcels | 2 | 7 | 949; 5.1 | 1,301; 5.0 | 1,267; 9.2 |
| Parcels | 4 | 7 | 965; 2.3 | 1,531; 2.8 | |
| Features | 2 | 7 | 1,442; 0.9 | 1,828; 3.2 | 1,689; 5.9 |

Four vans carried those commits. In one pair with 48 vans and a compiler on the same cores, the sweep took 30.7 s and 0.3 took 10.5. It has no timeline. With four they took 9.3 and 9.5.
