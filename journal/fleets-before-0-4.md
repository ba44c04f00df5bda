# Fleets before 0.4

These were the documented figures until [the whole fleet was measured again](the-whole-fleet-at-0-4.md). Each names its build.

## 800 vans with three links each

These two nights ran on separate virtual machines with [the fleet runner](../testing/fleet/README.md), at 4b3a0d53, built with no link-time optimisation.
Each van has 2 Mbit/s links to a depot and to two neighbours, with round trips of 50 to 600 ms. Five vans share three cores, and each of the 8 depots has eight. The machines' speeds differ by up to a factor of two.

```sh
larch-fleet plan ... --vans 800 --depots 8 --depot-round-trip 20..60 --van-links 2 --kernel-links --queue 100 \
    --paths 50,200:0.5,600:1 --workload opaque --keys 6000000 --edits 1000 --night-limit 330 \
    --nights 2 --faults none,kill-leader --fault-at 10 --fault-for 30
```

| | No fault | The leader killed at 10 s for 30 s |
|---|--:|--:|
| Night: median, **99th percentile**, worst, s | 206, **234**, 237 | 203, **220**, 225 |
| 99th percentile over what its bytes need | 1.23 | 1.16 |
| Last edit in mainline, s | 28 | 26 |
| The median van's download, MB | 141 | 141 |
| The worst van's bytes [over direct](../docs/evidence/night-costs.md) | 1.09 | 1.09 |
| A van's processor (median), s, and peak memory (worst), MB | 39, 500 | 37, 519 |
| The busiest depot's processor, s | 173 | 193 |

The day is 800,000 random values, which is about as many bytes as 8 million edits to parcels. It touches 13% of the keys, and so leaves far more conflicts than a real day would.
Bytes include packet headers. The first night's times include starting every program, which began 3 to 4 s after its clock.
Both nights ended with one root everywhere, the model's contents and conflicts, and every acknowledged save in mainline.

## What a night costs a van and a depot

Here 120 crews bring 10,000 scattered edits each to 300 million parcels (23 GB), over loopback. Both stores are fresh, and both caches are cold. The depot has 32 cores.
The van has four cores, 1.25 GiB and a fiftieth of its store as memory, and a disk that is capped at 80,000 reads and 500 MB read a second. Its writes are not capped.

| Three runs of 1b5a9935 | The van | Its aim | The depot | Its aim |
|---|---|--:|---|--:|
| 1.2 million edits, s | 30.7, 22.7, 18.6 | | 25.2, 28.0, 18.2 | |
| *Projected* for 8 million edits, s | 124 to 205 | 120 | 121 to 187 | 60 |
| Processor for each edit, µs | 74, 56, 46 | 35 | 207, 219, 152 | 60 |
| KB read; KB written, for each edit | 4.4 to 4.6; 2.6 to 3.0 | | 6.0 to 6.2; 2.8 to 3.4 | |
| Peak memory, MiB | 625 to 686 | 1,280 | 2,835 to 2,980 | |

**The aims for time and processor are missed.** Most of a depot's time goes on reading one leaf for each edit. Other shapes of record cost a van up to 121 µs an edit, and a depot up to 330.
The machine was a virtual one with AMD EPYC cores, and its shared host held up the first two runs. The command was `sudo benches/nights DIR prepare depot van`, in a checkout of that build.
The journal has the other shapes for [a van](figures-of-earlier-builds.md#what-a-night-costs-a-van) and for [a depot](a-depots-timeline.md#a-day-on-32-cores).

Every depot merges every commit, so more depots add links and safety, but not merging speed. A 1 Gbit/s depot fills the links of about 450 vans.

## A crowd of devices

```sh
cargo build --release --workspace --bins
target/release/larch-crowd target/release/larch --keys 600000 --threads 14 --devices 1000 --rates 150 --seconds 12
target/release/larch-crowd target/release/larch --keys 600000 --threads 14 --devices 2000 --commit --rates 330,1650 --seconds 10
```

Real devices, on disks in memory, save 8 edits at a time over loopback to two depots. Colleagues use different depots, some areas and keys are hot, and every replica is checked.
These are the ranges of three alternating runs on 32 cores, whose host was short of processor in half of the runs. "Now" is 7bbfca9a with an early form of ticks.

| | d261d565 | Now | Aim |
|---|--:|--:|--:|
| 150 saves a second: a colleague sees a save, median, s | 1.58 to 1.66 | 0.70 to 0.73 | 1 |
| The 99th percentile, s | 6.0 to 10.1 | 1.18 to 1.23 | 2 |
| 330 commits a second: a colleague sees one, 99th percentile, s | 1.95 to 2.07 | 0.88 to 0.96 | 2 |
| A commit's processor on each depot, ms | 10.5 to 12.0 | **3.6 to 4.5** | 2 |
| Its syncs on each depot | 2.0 to 2.6 | 0.37 to 0.38 | 0.5 |
| Its processor on both devices, with all devices' idling, ms | 9.0 to 11.3 | **5.5 to 6.9** | 5 |
| Its syncs on both devices | 14.4 | 9.0 to 9.1 | |
| 1,650 a second for 10 s: commits a second, until all are seen | 537 to 817 | **766 to 1,148** | 1,650 |
| A colleague then sees one, 99th percentile, s | 16 to 27 | **11 to 20** | 5 |
| 2,000 devices connect at once, each with a save: until all are current, s | 3.4 to 4.7 | 1.8 to 3.2 | |

Each depot receives half of the commits, so its aim is the mean of 3 ms for its own and 1 ms for another's. Nothing was run with 20,000 devices or 8 depots.
A first copy of 78,000 keys over a thin link costs a depot [0.84 s where six devices overlap](sharing-first-copies.md), and cost 3.8 s before.

## 2,500 devices on one depot

That is one depot's share of the fleet, with areas of 20,000 to a million keys. Each device edits 20 parcels. Each depot has 8 cores, and 250 devices share four.
The columns are one fleet's three nights, at 275d6ada and then 8781f366. In the third, every device moves to a depot that has never served it.

```sh
larch-fleet plan ... --vans 10 --depots 2 --keys 50000000 --edits 15000 --congestion steady --devices 2500 --device-homes 1 \
    --joining 250 --join-over 600 --nights 3 --night-limit 780 --faults none,none,kill-leader --fault-at 0 --fault-for 120
```

| | 250 of them join in ten minutes | No fault | Their depot is dead | Aim |
|---|--:|--:|--:|--:|
| Last edit in mainline, s | 9 | 12 | 13 | |
| A device after that: 99th percentile, worst, s | 23, 25 | 22, 26 | 28, 32 | 30 |
| The median device's bytes up and down, KB | 2.2, 6.3 | 2.5, 6.8 | 2.3, 6.2 | |
| Bytes beyond 3 KB, over one direct delta: median, 99th percentile | 1.17, **2.1** | **1.32**, **3.0** | 1.15, **2.3** | 1.2 |
| A device's peak memory (worst), MB | 81 | 81 | 81 | 256 |
| A first copy, beyond what its bytes need: median, 99th percentile, s | 2.1, 4.7 | | | 10 |
| The busier depot's processor, s, and peak memory, GB | 2,114, 1.9 | 184, 1.7 | 233, 2.6 | |

## One device

This is one run of `python -m benches.devices LARCH MODEL_ROWS SCRATCH 2000000`, on a build no later than 49e32742 and four cores of an overloaded machine.
The device holds 100,000 parcels, and its link is 2 Mbit/s at 200 ms. Bytes are counted both ways, with TLS.

| | Larch | Beside it | Aim |
|---|--:|---|---|
| First copy | 3.97 MB, in 17 s | SQLite with `zstd -19`: 6.11 MB | 0.7 of that, in 30 s |
| A day, with 368 edits in its keys | 8.0 KB | pygeodiff with `zstd -19`, and no transport: 21.0 KB | |
| 30 days at once | 184 KB | | Under a first copy |
| A day of 394 edits from a van, with its proof | **53 KB** | | About 28 KB |
| An idle minute | 135 B | | 150 B |

## Faults of 30 seconds

Each fault struck one night of 45 vans and 3 depots on one busy machine, with three 2 Mbit/s links a van and the stores in memory. With no fault, the worst van took 232 s.
The split is of 7eaa580, and the rest are of f41c464. Both builds are older than the present [rules for choosing a depot](../docs/design/failover.md). Bold marks a missed aim.

| Fault | Who | Seconds lost | Aim |
|---|---|--:|--:|
| Vans unplugged | Those vans | 31 to **42** | 35 |
| | Their neighbours | 9 to **17** | 15 |
| | The others | up to **9** | 5 |
| Leader paused | Any van | up to **10** | 5 |
| Depots split three ways, each with its vans | The six vans with a neighbour on another side | **86 to 97** | 35 |
| | Their other neighbours | 0 to **26** | 15 |
| | The others | up to 4 | 5 |

Each side of a split makes its own steps, so a van's neighbour on another side has no pieces for it. The journal has [the command and the full results](three-long-links.md#a-full-days-bytes-on-three-links).
