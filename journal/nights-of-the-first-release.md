# Nights of the first release

These figures are of builds up to 0.1. [The stand-in fleet](../testing/fleet/README.md) defines them. The smaller nights ran on one machine, and the nights of parcels on many.

## Smaller nights

These ran on one idle virtual machine with 32 AMD EPYC cores, and behind the runner's relays. Links are 2 Mbit/s with a round trip of 50 ms and no loss.
Unless a section says otherwise, the build is fc51cb9, and each cell is the median of three runs with their range in brackets.

### 20 vans and a depot

```sh
larch-fleet --vans 20 --keys 5000000 --edits 1000 --workload scattered --congestion steady
larch-fleet --vans 5 --editions 2013.geojson 2014.geojson --congestion steady \
    --import-arg=--key=ML --import-arg=--keep=last --import-arg=--skip-missing
```

A day edits 0.4% of the keys. The first four rows are of 37ecd70 and `baseline` taking turns, each with its own runner. Under a later runner, `baseline`'s worst
were 4.6 and 3.2 s, and its peaks 188 and 149 MB. The last row is the City of Cambridge's parcels, from Cambridge GIS, with build e835d0d on a machine that was not idle.

| Workload | Wire ratio | Upload / download | Median, s | Worst, s | Last edit in mainline, s | Worst over its bytes' need | Van's CPU, s | Van's peak, MB | Van writes, MB |
|---|---|---|---|---|---|---|---|---|---|
| scattered | 0.099 | 0.114 / 0.098 | 2.69 | 2.92 (2.66 to 2.95) | 0.99 | 2.1 | 1.7 | 178 | 75 |
| the same at `baseline` (152ae36) | 0.097 | 0.108 / 0.097 | 4.89 | 5.01 (4.96 to 5.43) | 1.05 | 3.7 | 2.8 | 355 | |
| clustered | 0.094 | 0.107 / 0.093 | 2.11 | 2.16 (2.13 to 2.17) | 0.58 | 1.7 | 0.7 | 69 | 11 |
| the same at `baseline` | 0.098 | 0.101 / 0.098 | 3.41 | 3.46 (3.33 to 3.47) | 0.72 | 2.5 | 0.9 | 264 | |
| opaque | 0.946 | 0.951 / 0.945 | 15.3 | 15.3 (15.2 to 15.7) | 1.8 | 1.14 | 1.5 | 154 | 132 |
| Cambridge, 2013 to 2014 | 0.0075 | 0.0081 / 0.0074 | 1.24 | 1.25 (1.25 to 1.27) | 0.62 | 10 | 0.6 | 80 | 3 |

The aim is 1.15 times what the bytes need, and only the opaque night is long enough to meet it. A scattered night this small needs
1.4 s of the link, and the uploads and their merge take 1 s. The opaque night ran beside eight other fleets.

### One link or three

```sh
larch-fleet --workload opaque --vans 10 --edits 5000 --keys 600000 --congestion steady \
    --van-links 2 --round-trip 600 --loss 1
```

The edits are dense, 8% of the keys, which does not change the bytes of random values. Each van uploads 0.8 MB and downloads 8 MB.
The three runs use `--seed` 1 to 3, on five cores of a busy machine, two or three fleets at a time. The build is 4a839a5, with the change of a1b1783 for three links.

| Round trip, ms | Loss | One link: worst, s | Over its bytes' need | Three links: worst, s | Three over one | Wire ratio, one / three |
|---|---|---|---|---|---|---|
| 50 | none | 37.2 (37.2 to 37.4) | 1.14 | 16.6 (16.6 to 16.9) | 0.45 | 0.98 / 1.53 |
| 50 | 1% | 37.7 (37.5 to 37.8) | 1.14 | 16.9 (16.8 to 17.2) | 0.45 | 0.99 / 1.54 |
| 600 | none | 44.3 (44.2 to 44.3) | 1.38 | 24.7 (24.7 to 25.3) | 0.56 | 0.98 / 1.51 |
| 600 | 1% | 45.9 (45.9 to 47.5) | 1.42 | 28.5 (28.3 to 29.2) | 0.62 | 0.99 / 1.48 |

The aims are 1.15 and 0.4. Three links miss theirs, and so does one at 600 ms. A depot merges only whole commits, so no download starts
until a tenth of the day has gone up one link. That gives a floor, which is worked out and not measured: three round trips, 3.3 s of upload,
33.2 s of download shared among the links, and at 600 ms 1.5 s of slow start each way. Resends add 1% to the bytes.

| Round trip, ms | Floor: one link, s | Three links, s | Three over one | Measured over the floor, one / three | The same with 1% loss |
|---|---|---|---|---|---|
| 50 | 36.7 | 14.5 | 0.40 | 1.01 / 1.14 | 1.02 / 1.16 |
| 600 | 41.3 | 19.4 | 0.47 | 1.07 / 1.27 | 1.10 / 1.46 |

Most of the rest is round trips at the start, and the wait until neighbours have pieces to give: see [the journal](three-long-links.md).
Downloads cost the same with three links; the wire ratio grows by what vans upload to their neighbours.

### One-off syncs

```sh
benches/scripts/sync_in_turn.sh /tmp/night 1 --vans 64 --edits 60 --keys 1000000
```

Vans run no server. Each runs `larch sync` over loopback, and when all have, runs it again. The figures are for both rounds, at 902b5fc.
These runs check that all roots agree, and do not use the model.

| Vans × edits, keys | At once | Time, s | KB a van, up / down | Depot's CPU, s |
|---|---|---|---|---|
| 64 × 60, 1 million | 1 | 26.5 (26.1 to 28.2) | 6.8 / 71 | 7.2 |
| | 64 | 1.7 (1.5 to 2.3) | 4.2 / 67 | 1.8 |
| 24 × 1,000, 6 million | 1 | 26.3 (25.7 to 27.0) | 23 / 400 | 13.8 |
| | 24 | 3.6 (3.0 to 4.5) | 22 / 398 | 5.5 |

### 300 vans on one depot

```sh
cargo build --release --bins --examples
benches/scripts/fan_in.sh /tmp/fan-in 300 0.25 clustered 15000000 60000
```

Every van runs `larch sync` at one instant, for the same day of 60,000 edits, which the depot has merged already. Each cell is one run of 37ecd70. No sync failed,
and all roots agreed; the model is not used.

| Vans | 99th percentile at 0.25 Mbit/s | Over a lone van's | At 2 Mbit/s | Depot's CPU and peak, at 2 Mbit/s | Its reads of nodes, and of stored steps |
|--:|--:|--:|--:|--:|--:|
| 1 | 30.7 s | | 4.2 s | 0.08 s, 19 MiB | 59, 59 |
| 30 | 30.8 s | 1.00 | 4.4 s | 0.36 s, 32 MiB | 61, 1,770 |
| 300 | 33.4 s | 1.09 | 12.6 s | 2.5 s, 84 MiB | 61, 17,700 |

The aim is 1.2. The links are slowed because 300 vans share this machine's 32 cores and one disk: at 2 Mbit/s they take 3 times as long as one, while the depot is nearly idle.
[With a machine each](#growing-volume), they keep up. Reads are the depot's `pread64` calls on segments and on parcels, counted by `strace` in a separate run.

### 800 vans and 8 depots

```sh
larch-fleet --vans 800 --depots 8 --nights 3 --workload clustered --keys 1000000 --edits 5 \
    --van-links 2 --stranded-every 10 --away-every 10 --round-trip 50..600 --congestion steady
```

A tenth of the vans reach only other vans, and a tenth miss two nights. One disk holds all 808 replicas, so a crew makes only 5
edits (0.4% of the keys in all). This one run of be7654a shows that the fleet converges. Its times are those of 808 processes on 32 cores, and
its wire ratio is mostly the fixed cost of links and commits.

| Night | Vans | Median, s | 99th percentile, s | Worst, s | Last edit in mainline, s | Wire ratio | Conflicts | Busiest depot's CPU, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 720 | 11.5 | 13.2 | 13.2 | 9.2 | 0.183 | 33 | 4.6 |
| 2 | 720 | 14.3 | 15.0 | 15.7 | 11.0 | 0.186 | 65 | 5.2 |
| 3 | 800 | 21.9 | 22.3 | 23.9 | 19.1 | 0.191 | 176 | 8.7 |

### 150 nights

```sh
benches/scripts/month.sh /tmp/month 8 4000000 150
```

Scattered edits change 0.4% of the keys a day, with default retention, and the servers never restart. A fresh van takes 298 MiB, and the aim is 1.5 times that after
30 nights. This is one run of 2256c30, beside other work and with links that are not shaped. It checks a van's root against the depot's and runs `verify`, and does not use the model.

| Night | 1 | 10 | 30 | 60 | 90 | 150 |
|---|--:|--:|--:|--:|--:|--:|
| A van's disk at rest, MiB | 358 | 374 | 397 | 409 | 419 | 438 |
| over a fresh van's | 1.20 | 1.26 | **1.33** | 1.37 | 1.41 | 1.47 |
| Its disk's peak in that night, MiB | 369 | 493 | 455 | 468 | 478 | 498 |
| Its memory, peak and at rest, MiB | 135, 23 | 131, 27 | 140, 27 | 139, 27 | 143, 27 | 140, 27 |
| Its processor, s | 0.95 | 1.21 | 1.17 | 1.05 | 1.17 | 1.11 |
| The depot's disk, MiB | 364 | 848 | 1,306 | 1,667 | 1,980 | 2,107 |

Memory and work are level. The median night took 1.8 s, and the slowest 11 s. A van's nodes are level too, at 383 MiB in both night 128 and night 150. What still grows is
its stored steps, which stay for at least six hours: these nights were 25 s apart, so it had all 150, in 43 MiB. A depot keeps every change.

## Nights of parcels

The nights from here on are of builds up to 0.1, behind the runner's relays, and have not been run again.
Each row is one run, on scattered edits, with `--congestion steady --round-trip 50..600`, of build 9a950b1 unless it names
another. Depots have 8 EPYC cores. The machines' speeds differ by up to a factor of two, and their disks held 60 million keys at most.
So **edits are denser than the 0.4% of a real day**, which makes keys a little cheaper and conflicts far more common.

### The full fleet

800 vans of 10,000 edits, each on its own machine with one core and 4 GB of memory. Eight depots stand at three sites, 20 to 60 ms
apart. The data is 60 million keys, or 4.6 GB on disk, so the day touches 13% of them and leaves 430,000 conflicts.

| | |
|---|--:|
| Night: median, **99th percentile**, worst | 557 s, **574 s**, 733 s |
| 99th percentile over what its bytes need | **1.05** |
| Last edit in mainline | 125 s |
| A van's bytes up, and down | 0.45 MB, 131 MB |
| Wire ratio | 0.093 |
| A van's processor (median), peak memory (worst), bytes written | 298 s, 639 MB, 27.5 GB |
| A depot's processor and peak memory | 1,023 s, 1.7 GB |
| Between all depots | 1.4 GB |

The links set the time. The worst van had the slowest core, and spent 624 s of it.

### Growing volume

Vans have one core. There are 20 million keys.

| Vans × edits | Depots | Median | 99th percentile | Worst | Over its bytes' need | Last edit in mainline | Wire ratio | Van: CPU, peak | Depot: CPU, peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 30 × 10,000 | 1 | 27 s | 30 s | 30 s | 1.48 | 10 s | 0.095 | 16 s, 489 MB | 40 s, 0.9 GB |
| 50 × 10,000 | 1 | 39 s | 46 s | 46 s | 1.36 | 12 s | 0.093 | 24 s, 512 MB | 47 s, 0.8 GB |
| 100 × 10,000 | 1 | 72 s | 77 s | 78 s | 1.14 | 22 s | 0.093 | 42 s, 536 MB | 111 s, 1.1 GB |
| 200 × 10,000 | 2 | 140 s | 143 s | 149 s | 1.06 | 23 s | 0.092 | 64 s, 550 MB | 226 s, 1.3 GB |
| **300 × 10,000, all on one depot** | 1 | 209 s | 212 s | 221 s | **1.05** | 30 s | 0.092 | 80 s, 537 MB | 202 s, 1.5 GB |
| 30 × 50,000, depots 2 Mbit/s apart | 3 | 121 s | 130 s | 130 s | 1.30 | 42 s | 0.094 | 54 s, 561 MB | 130 s, 1.2 GB |

The depots of the first two rows shared a machine, and ran at the same time. With 10,000 edits a van, those nights took 8 to 12 s more than their bytes need ([now less](a-depots-timeline.md#the-start-and-end-of-a-night)): vans
connect and upload, the depot makes its first step, and the last step is applied. That is why small fleets miss the aim of 1.15.

### Three links

Each van also has a link to two other vans.

| Vans × edits | Keys | Build | 99th percentile | Against one link | Wire ratio, download only | Van: cores, CPU, peak |
|---|--:|---|--:|---|--:|--:|
| 75 × 106,667: the full fleet's day, with 8 depots | 60M | d1fbcc3 | 222 s | 0.39 of the full fleet's night above; 0.41 of what one link needs for its bytes | 0.092 | 4, 186 s, 768 MB |
| 30 × 100,000, with 8 depots of four cores | 30M | 4067433 | 107 s | 0.48 of the same fleet's 225 s | 0.095 | 2, 99 s, 580 MB |

The aim is 0.4, and only the whole day reaches it. In the second row nothing came down for 14 s, while each van's 1.7 MB went up and was merged, and
links were not full until about 40 s. With parcels, a van needs more than one core to keep up with three links. Relaying is upload, and
it raises both rows' wire ratio to 0.151.

### Faults at the peak

Eight depots stand at three sites. Every crew also saves every 5 s for 30 s, and every replica runs `gc` every 15 s. Depots fail 3 or 4 s after the links
open, and vans in mid-download. Each table is one fleet's nights in a row, on 20 million keys.

**30 vans of 33,333 edits, at 4067433.** Vans have two cores. Depots have four, and 8 GB disks for 1.5 GB of live data.

| Night | Median | 99th percentile | Last edit in mainline | Wire ratio | Van: CPU, peak | Depot: CPU, peak, disk |
|---|--:|--:|--:|--:|--:|--:|
| No fault | 74 s | 75 s | 19 s | 0.094 | 33 s, 459 MB | 77 s, 1.2 GB, 3.6 GB |
| The leading depot loses power for 30 s | 76 s | 81 s | 21 s | 0.093 | 30 s, 474 MB | 68 s, 1.0 GB, 5.0 GB |
| The sites split for 38 s | 89 s | 94 s | 54 s | 0.096 | 34 s, 457 MB | 97 s, 1.3 GB, 5.9 GB |
| The leader pauses for 30 s, and another depot's disk drops to 200 operations a second for 60 s | 78 s | 85 s | 20 s | 0.094 | 34 s, 469 MB | 78 s, 1.0 GB, 6.3 GB |
| A tenth of the vans lose power for 15 s | 75 s | 94 s | 26 s | 0.093 | 32 s, 464 MB | 87 s, 1.1 GB, 7.2 GB |

A depot was destroyed 12 s into a night of the larger fleet under [Three links](#three-links), with one link a van, no saves and no `gc`. The 99th percentile was 222 s,
against 225 s with no fault. Its replacement began to clone at 45 s, from a depot that was serving vans, and had finished at 238 s. That cost the busiest depot 742 s of processor, against 238 s.

**800 vans of 1,000 edits, at 9a950b1.**

| Night | Median | 99th percentile | Worst | Last edit in mainline | Wire ratio | Van: CPU, peak | Depot: CPU, peak |
|---|--:|--:|--:|--:|--:|--:|--:|
| No fault | 64 s | 93 s | 111 s | 24 s | 0.096 | 44 s, 489 MB | 224 s, 1.5 GB |
| The leading depot loses power for 30 s | 63 s | 86 s | 97 s | 29 s | 0.095 | 36 s, 568 MB | 227 s, 1.2 GB |

All five faults were last run with 800 vans on an earlier build. Those nights, and one of 100 vans, are [in the journal](the-night-on-separate-machines.md#the-fault-nights).

**Give a depot's disk room.** It holds the live data, the founding import and every change, and a night writes more before it can be collected. In the
full fleet's night, 4.6 GB of data grew to at most 9 GB on a van and 14 GB on a depot.
