# Figures of earlier builds

These stood in the docs of 0.2 or 0.3, and were not measured again in this form. *Now* means the build that a part names. A part that names none is of a build before stored format 3.

## A van's night

### On an aged store

A van with two billion parcels has memory for about a fiftieth of them, so nearly every scattered edit is a read from its disk.
A scale model keeps those proportions on 10 million keys: 0.4% of them change each night, in four steps, and the page cache is cut to a fiftieth
of the store before each step. The table gives the cost of one edit, over three nights that follow 35 others.

| | 0.1: the night | Its collection | Now: the night | Its collection | Aim |
|---|--:|--:|--:|--:|--:|
| Processor, µs | 95 | 20 | 101 | 12 | 70 for both |
| Reads | 1.46 | 0.24 | 1.20 | 0.05 | 1.1 |
| KB read | 10.2 | 9.6 | 5.7 | 5.2 | 7 |
| KB written | 3.4 | 5.0 | 3.4 | 2.3 | 4.8 for both |
| *Projected* for 8 million edits: seconds, on a disk of 90,000 reads a second | 224 | 243 | 203 | 123 | 160 |
| *Projected*, on one of 20,000 | 644 | 243 | 540 | 123 | 300 |
| Disk over a fresh clone: at the night's end, and after collection | 1.45 | 1.28 | 1.62 | 1.45 | 1.5 |

**Only the aim for bytes read is met.** The processor now sets the 203 s: the disk alone would need 167. The peak is higher than 0.1's because a van keeps
[the evening's version](../docs/reference/dates.md#what-changed-overnight), and because a collection leaves more that is dead, so that it copies less than half as much.

Fewer steps are cheaper, since each one rewrites most inner nodes.

A store that 0.1 had aged for 20 nights cost 1.21 reads and 6.3 KB an edit in its first three nights after the upgrade, and peaked at 1.57. So it needs no conversion to gain the same.

Other shapes were run on 2 million keys, for a fresh store's first night in three steps, without its collection. At that size the cache holds more
than a fiftieth, and starting processes counts for more. Each cell is 0.1, then now. Nothing was tuned on the last two.

| For each edit | Parcels, by street | WKB | Text | Features | Titles |
|---|---|---|---|---|---|
| Processor, µs | 47, 53 | 147, 112 | 145, 161 | 140, 156 | 166, 145 |
| Reads | 0.05, 0.04 | 1.15, 1.01 | 1.23, 1.01 | 1.62, 1.21 | 1.55, 1.19 |
| KB read | 0.7, 0.9 | 10.0, 5.8 | 9.4, 5.0 | 10.8, 6.3 | 10.5, 6.0 |
| KB written | 0.5, 0.5 | 4.9, 5.0 | 4.1, 4.1 | 3.6, 3.7 | 3.7, 3.7 |

These are single runs of cd4d6d8 and 2823960, on an overloaded AMD EPYC virtual machine: processor times are good to perhaps a fifth. Reads and bytes are the kernel's counts. Each step
starts a new process, which reads footers that a serving van would remember. A projection is the longer of the processor's time on four cores and the disk's, at
500 MB/s for reading and 450 for writing. It assumes that the two overlap fully, so it is a lower bound.

```sh
sudo apt install faketime
cargo build --release --bin larch --example model_rows
sudo benches/scripts/scale_model.py --age 35 --nights 3 target/release/examples/model_rows /var/tmp target/release/larch
```

`--help` lists the other shapes of record, caps on the disk, and how to measure a depot.

### Ten nights under `serve`

Here one server takes ten such nights on 30 million parcels (2.3 GB), and collects when it sees fit. It has 640 MiB and a fiftieth of its store in all.
Its cache of nodes holds every parent at this size, which a real van's does not, so the reads are fewer than above. The builds and the machine are the same.

| | 0.1: the night | Its collection | Now: the night | Its collection |
|---|--:|--:|--:|--:|
| Processor, µs an edit | 98 | 24 | 77 | 10 |
| Time, µs an edit | 56 | | 67 | |
| Reads | 1.65 | 0.20 | 0.86 | 0.05 |
| KB read | 11.2 | 9.1 | 10.2 | 3.5 |
| KB written | 3.3 | 5.3 | 3.4 | 1.6 |
| Disk over a fresh clone: at the peak, and at the end | 1.42 | 1.24 | 1.58 | 1.41 |
| The server's peak memory, MiB | 425 | | 489 | |
| A crew's slowest `get`, ms (the median is 7 to 9) | 42 | 11 | 41 | 17 |
| Its slowest `put`, ms (7 to 14) | 55 | 15 | 84 | 22 |

That machine's disk was shared and slow, so on most nights the van [read across wide gaps](../docs/design/storage.md#applying-a-step) for part of the time. On the two when it
did not, an edit took 1.0 reads of 3.3 to 4.0 KB. The crew's times are whole runs of `larch`, in an eleventh night, with 22 to 2,386 samples a cell.

With the disk capped at 20,000 reads a second, three nights on 10 million keys took 0.72 reads of 10.6 KB an edit, against 0.90 of 6.0 for 0.1. That projects to 343 s against 417.

```sh
sudo benches/scripts/nights_under_serve.py --keys 30000000 target/release/examples/model_rows /var/tmp target/release/larch
```

### On an idle machine

These are ranges of three alternating runs of cd4d6d8 and 1cfe0b0, on an idle AMD EPYC virtual machine. Reads are of 2 million keys on four cores
(`cargo bench -p larch-store -- 2000000 reads cold`), and *aged* is after 12 nights. The step is 160,000 edits to 4 million keys, under `serve`
(`--nights 1 --lull 0 --keys 4000000 --percent 4 --steps 1`), with pools of four threads.

| | 0.1 | Now |
|---|---|---|
| A cold point read, µs: fresh; aged | 134 to 155; 125 to 137 | 123 to 149; 104 to 148 |
| Warm point reads, thousands a second | 503 to 564 | 482 to 552 |
| A cold scan, million keys a second: fresh; aged | 6.9 to 8.2; 6.8 to 7.9 | 9.4 to 10.8; 7.2 to 8.0 |
| A warm scan, fresh | 11.4 to 13.7 | 12.8 to 14.7 |
| On disk, MB: fresh; aged | 169; 188 | 169; 207 |
| One long, dense step: processor, µs an edit; cores busy | 28 to 36; 3.6 to 4.1 | 31 to 40; 3.6 to 4.0 |
| The server's peak memory in that step, MiB | 230 to 250 | 374 to 394 |

## On a LAN

Every link gets the strong codec, because the step that a sync makes goes on to vans on thin links. A commit that was made on the
current mainline, and touches no conflict, is encoded only once: its blocks become the step's. Seconds for `larch sync` over loopback:

| Edits | Keys | Import | Send, and wait for mainline | Learn on another van |
|---|--:|--:|--:|--:|
| 100 scattered | 5 million | 0.014 | 0.045 | 0.027 |
| 10,000 scattered | 5 million | 0.09 | 0.38 | 0.18 |
| 10,000 clustered | 5 million | 0.03 | 0.26 | 0.10 |
| 10,000 opaque | 5 million | 0.08 | 0.29 | 0.11 |
| 400,000 scattered | 25 million | 1.6 | 5.6 | 2.4 |
| the same, from a van that is `--behind` | 25 million | 1.6 | 10.6 | 2.6 |

A van that is behind waits for the depot to encode the step, and then applies it. These are medians of three runs with warm files,
on a busy AMD EPYC virtual machine. The depot has four cores and the vans four others. The
[journal](syncing-on-a-lan.md) has the ranges, and what the fast codec would gain and cost.

```sh
taskset -c 0-7 benches/scripts/time_sync.py target/release/examples/load_workload /var/tmp/lan \
    scattered 25000000 400000 target/release/larch
```

## At 100 million keys

`benches/run scale scale-cli` made 7.8 GB on disk, at be7654a, on four cores of the same machine. Builds and tests shared its disk, and at times those
cores too, except in the last run of each kind. [Scale](#scale-up-to-03) goes on to larger data.

*Cold* means that `posix_fadvise` drops the replica's files from the page cache before the operation and every 200 ms during it.
*In 2 GiB* is the warm operation inside a memory cgroup of that size, which counts the page cache, so the data really is larger than
memory. The virtual disk's host may have a cache of its own.

| Through the Rust API | Warm, three runs | Cold, three runs | In 2 GiB, two runs | Aim |
|---|---|---|---|---|
| Import, keys/s, with making the records | 3.41M (2.4M to 3.75M) |  | 2.54M to 3.78M |  |
| Open, ms | 0.327 (0.29 to 0.343) | 33.2 (1.01 to 38.8) | 0.58 to 0.601 | 50 |
| Point reads/s, uniform | 168k (115k to 174k) | 4732 (4463 to 6474) | 12.2k to 16.4k |  |
| Scan, keys/s | 17M (15.2M to 24.1M) | 10.2M (9.53M to 15.9M) | 13.6M to 14.9M |  |
| Save 10,000 scattered edits, ms | 90.6 (89.8 to 248) | 213 (193 to 573) | 145 to 163 |  |
| Merge them, ms | 95.5 (88.5 to 226) | 184 (174 to 490) | 96.4 to 103 |  |
| Apply 400,000 scattered edits, edits/s | 155k (113k to 243k) | 110k (51.5k to 120k) | 98.2k to 110k | 45k |
| Single saves/s | 4520 (250 to 5335) |  | 3264 to 4125 |  |
| Collect, beside a writer, s | 6.85 (3.6 to 7.2) |  | 9.52 to 16 |  |
| That writer's worst save, ms | 20.7 (14.6 to 36.1) |  | 11.7 to 34.6 | 50 |

The run with 250 single saves a second was the slowest on most rows. We did not trace why.

A fleet's day is 400,000 scattered edits, and the aim for memory is 1 GiB.

| Through the command line: two runs of 4067433, beside other work | Time | Peak memory, MB |
|---|---|---|
| `import` 100 million rows from a pipe | 78.1 to 89.6 s | 219 to 237 |
| `import` a fleet's day, cold | 4.31 to 4.78 s | 455 to 458 |
| `sync` that sends it, and waits for the depot to merge it | 5.32 to 7.8 s | 797 to 801 |
| `sync` that learns it, cold | 5.8 to 7.73 s | 542 to 544 |
| `diff` it | 3.97 to 4.03 s | 384 to 385 |
| `merge` it | 4.2 to 4.27 s | 539 to 541 |
| `gc` | 6.38 to 6.96 s | 503 to 514 |
| `verify` | 32.2 to 35 s | 52.7 to 52.9 |
| `root`, cold | 4.43 to 5.97 ms | 26.3 |
| `root`, after `kill -9` of an import | 4.14 to 5.7 ms | 26.3 |

An idle `serve` holds 18 MB from its start, and the aim is 30. Forty seconds after it has learnt a fleet's day it holds 24.4 to 25.7 MB
on four cores, of which 18 are the program's own file. With 32 threads it holds 32.7 to 33.3, which misses the aim. Each is
`VmRSS` in three runs.

## Reads through Python, HTTP and the command line

Reference parcels with the default cache, on four cores of the idle machine. Each cell is the range of three runs.

```sh
benches/target/release/larch-bench generate --keys 2000000 > rows.jsonl
python benches/readers.py target/release/larch rows.jsonl
```

| Thousands a second | 100,000 keys, all cached | 2 million keys |
|---|---|---|
| Python, a snapshot's keys: one thread | 454 to 482 | 184 to 191 |
| Four threads together | 471 to 487 | 155 to 165 |
| Four threads over one; the aim is 1 | 0.98 to 1.04 | **0.84 to 0.88** |
| Python, a branch's keys: one thread | 304 to 449 | 136 to 159 |
| Four threads together | 318 to 356 | 126 to 129 |
| Python, a scan | 3,820 to 4,590 | 2,680 to 3,060 |
| HTTP `GET value`: one client | 5.2 to 5.3 | 4.3 to 5.1 |
| Four clients | 42 to 49 | 33 to 36 |
| HTTP `GET scan` | 1,480 to 2,090 | 2,390 to 2,440 |
| `larch get`, a process for each | 0.15 to 0.18 | 0.17 to 0.22 |
| `larch scan` | 1,870 to 2,290 | 3,570 to 3,760 |

A Python read from memory holds the GIL, so one thread's rate is the ceiling. We did not trace the loss on the larger tree, nor why one HTTP client gets less than a quarter of what four do.

## Saves with one sync

The figures are of df93bff, on four cores of an idle AMD EPYC virtual machine. Engines took turns, every save is durable when it
returns, and every result is checked. A cell is the median of three runs and their range, unless it says otherwise. Bold marks a missed aim.
That build synced the disk once for a save. 0.2 [syncs twice](../docs/design/storage.md#why-a-save-is-safe), so expect fewer saves a second.

### Single saves

A million [reference parcels](../testing/fleet/README.md#workloads). Each save changes one key, and each run takes about a second.

| | Larch | 0.1 | Peer | Larch over the peer | Aim |
|---|---|---|---|---|---|
| One writer, saves/s | 2,560 (2,450 to 2,770) | 2,830 (2,720 to 2,860) | SQLite 4,160 (3,950 to 5,180) | **0.62** | 1 |
| The same | | | DoltLite 1,880 (1,650 to 1,930) | **1.4** | 2 |
| Processor for each, µs | 235 | 206 | SQLite 87 | | |
| Written for each, KB | 18.8 | 18.8 | SQLite 8.3 | | |
| 64 writers, saves/s | 18,100 (16,900 to 19,700) | 7,390 (6,980 to 8,770) | RocksDB 44,100 (43,500 to 53,200) | **0.41** | 0.7 |
| Processor for each, µs | 128 | 159 | RocksDB 58 | | |
| Written for each, KB | 12.4 | 18.2 | RocksDB 0.2 | | |
| 99.9th percentile, ms | 6.7 | 14.8 | RocksDB 2.6 | | |

Both misses have one cause. Larch answers only once the new root and its nodes are durable, so it builds, hashes and writes a path
of the tree for each key. SQLite writes a page or two, and RocksDB only logs the edit. A single save is also a tenth slower than 0.1's.
The journal has the details for [one writer](single-saves.md) and for [many](many-writers.md).

Other shapes have 200,000 keys and one run each, except 4 KB values, which have 30,000 keys and three runs. Nothing was tuned to the last two.

| Shape | One writer, saves/s | Over SQLite | Over DoltLite | 64 writers, saves/s | Over RocksDB |
|---|--:|--:|--:|--:|--:|
| Text | 2,450 | **0.54** | **1.0** | 17,400 | **0.36** |
| WKB | 2,640 | **0.50** | **1.1** | 18,500 | **0.40** |
| Random keys | 2,530 | **0.50** | **1.05** | 18,500 | **0.40** |
| 20-byte values | 2,960 | **0.79** | **1.2** | 26,000 | **0.61** |
| 4 KB values | 2,520 | **0.79** | 4.7, over prolly-map, which is quicker here | 15,300 | **0.46** |
| GeoJSON features | 2,020 | **0.53** | **0.92** | 15,100 | **0.34** |
| XML titles | 2,220 | not measured | **1.0** | 13,800 | not measured |

### Imports, days and merges

The aim is twice the best versioned peer. A million parcels, with days of 10,000 edits, which is 1% of the keys. Only DoltLite was run here.

| | Larch | 0.1 | DoltLite | Times better |
|---|---|---|---|--:|
| Import, million keys/s | 3.7 (3.4 to 4.5) | 4.0 (3.9 to 4.2) | 0.51 (0.47 to 0.54) | 7.1 |
| Save a scattered day, ms | 55 (50 to 64) | 52 (50 to 55) | 212 (202 to 221) | 3.9 |
| Save and commit it | 98 (92 to 111) | 95 (91 to 97) | 213 (203 to 222) | 2.2 |
| Merge it | 61 (60 to 65) | 58 (57 to 62) | 915 (837 to 929) | 15 |
| Save a clustered day, ms | 24 (23 to 25) | 23 (22 to 25) | 65 (56 to 74) | 2.7 |
| Save and commit it | 51 (47 to 52) | 47 (41 to 47) | 66 (57 to 75) | **1.3** |
| Merge it | 28 (27 to 28) | 31 (30 to 36) | 209 (206 to 239) | 7.6 |

A commit finds the day's change, and stores its old and new values apart so that it can be sent. DoltLite's only names a root. The clustered day
also has earlier commits pending, in which Larch looks for [put-backs](../docs/design/history.md).

30,000 values of 4 KB, with days of 500 edits, which is 1.7% of the keys. prolly-map with 4 KiB nodes was slower than DoltLite in each row.

| | Larch | 0.1 | DoltLite | Times better |
|---|---|---|---|--:|
| Import, thousand keys/s | 148 (146 to 150) | 84 (81 to 87) | 66 (63 to 67) | 2.2 |
| Save a day, ms | 16 (14 to 16) | 19 (18 to 19) | 166 (166 to 170) | 11 |
| Save and commit it | 37 (35 to 40) | 44 (42 to 47) | 167 (167 to 170) | 4.5 |
| Merge it | 18 (17 to 23) | 24 (21 to 24) | 80 (79 to 81) | 4.5 |

### Python, HTTP and the command line

The client shares the four cores. The 64 writers are Python threads, HTTP connections or processes. Imports here make no commit.

| 200,000 parcels | Python | HTTP | Command line |
|---|---|---|---|
| Import, million keys/s | 1.5 (1.4 to 1.5) | 0.95 (0.94 to 1.0) | 1.2 (1.1 to 1.4) |
| Save 800 scattered edits, ms | 22 (19 to 24) | 23 (22 to 28) | 33 (30 to 34) |
| One writer, saves/s | 2,220 (1,940 to 2,290) | 1,720 (1,500 to 1,730) | 154 (152 to 171) |
| 64 writers, saves/s | 18,300 (16,700 to 18,400) | 11,500 (10,600 to 12,600) | 537 (517 to 542) |

| 20,000 values of 4 KB, two runs | Python | HTTP | Command line |
|---|---|---|---|
| Import, thousand keys/s | 88 to 105 | 45 to 56 | 76 to 86 |
| Save 80 scattered edits, ms | 5.8 to 6.0 | 8.4 | 16 |
| One writer, saves/s | 1,870 to 2,130 | 1,420 to 1,640 | 119 to 187 |
| 64 writers, saves/s | 12,100 to 13,500 | 8,400 to 9,800 | 419 to 598 |

Only saves within one process share a rewrite, and each `larch put` opens the store afresh. A script with many edits should use one `larch import`.

## The store alone

These rows are for the store alone, with leaves
packed as numbers: 5 million reference keys (987 MB of nodes), on an otherwise idle virtual machine with 32 AMD EPYC cores. Each line is one
run; ranges are over its rounds. *Cold* means that the store's and the system's caches were dropped first.

```sh
cargo bench -p larch-store -- 5000000 reads saves
taskset -c 0-3 cargo bench -p larch-store -- 5000000 nights records
```

| Figure | Measured |
|---|---|
| A night's 20,000 scattered edits, cold, 4 cores | 49,000/s (44,000 to 60,000) |
| `verify` | 3.3 s |
| Taking a session | 0.11 µs |
| Opening a store of 2 million records, warm | 1.8 ms (1.4 to 10.7) |
| Committing a new record to it | 0.17 ms; 39 ms at worst, for the commit that folds |

## Scale, up to 0.3

### What a night costs a van

Here 120 crews bring 10,000 scattered edits each to 300 million parcels (23 GB), over loopback. A depot merges them, and a van then takes its steps from a cold cache.
The van has four cores, 1.25 GiB and a fiftieth of its store as memory, and a disk capped at 80,000 reads and 500 MB read a second. Its writes are not capped, and the store is fresh.

| | 0.2 | Now | Aim |
|---|---|---|--:|
| Steps | 10, 11, 11 | 5, 5, 4 | |
| 1.2 million edits, s | 39.4, 39.6, 38.9 | 30.7, 22.7, 18.6 | |
| *Projected* for 8 million edits, s | 259 to 264 | 124 to 205 | 120 |
| Processor for each edit, µs | 86, 89, 87 | 74, 56, 46 | 35 |
| KB read; KB written | 7.3 to 7.7; 3.9 | 4.4 to 4.6; 2.6 to 3.0 | |
| Peak memory, MiB | 985 to 1,010 | 625 to 686 | 1,280 |

**The aims for time and processor are missed.** By the medians a van is 1.7 times as fast as 0.2's, and the aim was 2.5 times. Each step rewrites most inner nodes, so the count of steps matters too.

These are three alternating runs of cadec05 and 1b5a9935, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host was shared, and held up 0.2's first run and this build's first two.

Other shapes had one run each, in the first of those rounds. Each cell is 0.2, then now. Nothing was tuned to the shapes in italics. The aim of half of 0.2's processor is missed on all.

| Shape | Keys | Seconds | µs an edit | Peak memory, MiB |
|---|--:|---|---|---|
| Text | 20 million | 4.4, 3.7 | 103, 100 | 606, 355 |
| WKB | 20 million | 6.0, 2.8 | 108, 77 | 518, 397 |
| *GeoJSON features* | 10 million | 4.5, 2.2 | 168, 118 | 424, 272 |
| *XML titles* | 10 million | 2.8, 2.3 | 128, 121 | 394, 284 |

The command was `sudo benches/nights DIR prepare depot van`, in a checkout of 1b5a9935. To measure a current build, use [the benchmark of the whole night](../docs/evidence/whole-night.md).

#### Bytes written, with collection

A fresh store has nothing to collect. So these figures are from a scale model that has been through 25 nights, each of which changed 0.4% of its keys.
The van then takes four more, in four steps each, and collects after each night. The bytes are the kernel's counts, from one run.

| KB written for each edit | Keys | The night | Its collection | Both; the aim is 4 |
|---|--:|--:|--:|--:|
| Parcels | 5 million | 3.4 | 2.3 | **5.7** |
| Text | 4 million | 4.3 | 3.4 | **7.7** |
| WKB | 4 million | 5.2 | 4.7 | **10.0** |
| *GeoJSON features* | 2.5 million | 3.8 | 3.3 | **7.1** |
| *XML titles* | 2.5 million | 3.9 | 3.2 | **7.1** |

**The aim is missed.** Scattered edits kill leaves evenly in all segments, so a collection must copy live leaves to free any room. Copying less would take a larger disk.
The parcels take 1.45 times a fresh clone's room after a collection, and 1.63 times at the peak.

```sh
sudo apt install faketime
sudo benches/scripts/scale_model.py --keys 5000000 --age 25 --nights 4 target/release/examples/model_rows /var/tmp target/release/larch
```

#### A crew during the night

A serving van with 10 million parcels took 100,000 edits, while a crew ran `larch get` and `larch put` in turn. The slowest of 87 `get`s took 27 ms, and the slowest `put` 31.
The aim is 100. This is one run, on four cores of a busy machine.

```sh
sudo benches/scripts/nights_under_serve.py --percent 1 --nights 1 --lull 0 target/release/examples/model_rows /var/tmp target/release/larch
```

### From a million keys to two billion

These figures are of Larch 0.1, and have not been measured again.

One crew's day of 10,000 scattered edits goes from a van to a depot, and on to a second van. Bytes, time
and memory follow the edits and not the data. Values have 4 bytes, so that two billion keys fit the disk.

| Keys | 1 million | 10 million | 100 million | 2 billion |
|---|--:|--:|--:|--:|
| On disk, MiB | 9 | 77 | 655 | 13,002 |
| Streaming import | 0.17 s, 59 MiB | 1.3 s, 63 MiB | 12 s, 156 MiB | 239 s, 447 MiB |
| `clone --seed` | 0.03 s | 0.04 s | 0.15 s | 2.3 s |
| Open and print the root | 4 ms | 3 ms | 4 ms | 3 ms |
| Save the day | 0.05 s, 39 MiB | 0.09 s, 49 MiB | 0.23 s, 101 MiB | 0.50 s, 184 MiB |
| Send it, and wait for mainline | 0.18 s, 54 MiB | 0.27 s, 67 MiB | 0.48 s, 160 MiB | 0.73 s, 268 MiB |
| its bytes, both ways | 21,282 | 25,459 | 29,626 | 35,039 |
| Receive it on the second van | 0.08 s, 53 MiB | 0.15 s, 64 MiB | 0.25 s, 116 MiB | 0.48 s, 190 MiB |
| its bytes, both ways | 20,665 | 24,841 | 29,008 | 34,624 |
| The depot's peak memory | 62 MiB | 67 MiB | 125 MiB | 191 MiB |
| `gc` on the second van | 0.01 s, 14 MiB | 0.03 s, 16 MiB | 0.23 s, 20 MiB | 1.8 s, 36 MiB |

Each tenfold in keys adds 3.3 bits an edit, which is the information in saying which key it was.

This is one run of 37ecd70 over loopback, on four cores of an AMD EPYC virtual machine whose other cores were busy. Memory is each process's
peak, segments are dropped from the page cache before each command, and bytes are the program's own count, with TLS.

```sh
cargo build --release --bins --example load_workload
taskset -c 0-3 benches/scripts/day_at_scale.sh target/release/larch target/release/examples/load_workload \
    /var/tmp 1000000 10000000 100000000 2000000000
```

## Crews' and operators' work

These are the costs of [searches](../docs/reference/finding.md), [working copies](../docs/reference/working-copies.md), [review](../docs/reference/review.md) and [the status page](../docs/reference/status-page.md).
The records are generated parcels, and the machine is a virtual one with 32 cores.
*Loaded* means four of those cores, shared with other work at a load of 80 to 290, and a build without link-time optimisation.

### Searching

Each time is the median and the 99th percentile of 300 searches from Rust, in milliseconds, on the idle machine.
*Cold* means that the page cache is dropped before each search, and *fresh* that the replica has also just been opened. The host may have cached the disk.

| | 300 million keys that follow streets | 30 million random keys | Aim |
|---|---|---|---|
| A point: cold | 1.4; 3.2 | 0.8; 1.6 | 2; 5 |
| fresh | 3.7; 6.4 | 2.7; 3.8 | |
| warm | 0.07; 0.15 | 0.06; 0.12 | |
| A box of 400 parcels, cold | 6.4; 10 | 61; 86 | |
| A field, cold | 2.4; 5.5 | 1.6; 4.3 | |
| The index of places, in bytes a key | 0.55 | 6.5 | 1 |
| The index of a field | 4.7 | 4.4 | 6 |

```sh
cargo build --release --bin larch --example time_search
search=target/release/examples/time_search
$search /var/tmp/lots streets 300000000 && $search /var/tmp/lots streets 300000000    # loads, and then times
```

These are single loaded runs of `larch index add` on 20 million keys that follow streets. `RAYON_NUM_THREADS` set the threads.

| Index | Threads | Peak memory, MB | Processor seconds |
|---|--:|--:|--:|
| Places, whose aim is 256 MB | 4 | 104 | 25 |
| Places | 32 | 169 | 27 |
| A field | 32 | 453 | 82 |
| A field, over 4 million of the keys | 4 | 168 | 15 |

### What they add to the night

Each figure is from one loaded night under `perf record --call-graph dwarf`, with those 20 million keys. It is the samples whose stacks pass through the feature's code, as a share of all the others.

| Feature | Process | The night | Three nights | Aim |
|---|---|---|---|---|
| An index of places | A van's `sync` | 80,000 scattered edits, of which one in five moves a corner | 1.1%, 1.2%, 1.3% | 3% |
| Review, with the default policy | A depot's `serve` | One crew's 10,000 edits, in 50 commits | 0.5%, 0.2%, 0.6% | 0 |

An index of a field parses each edited record twice, so it costs more. That has not been measured.

### Working copies

These are loaded runs with a million parcels of six fields and 4 to 12 corners. `python benches/working_copies.py LARCH SCRATCH_FOLDER` runs the same jobs.

| Job | Seconds | Aim |
|---|---|---|
| `checkout` | 11.8, 10.4, 11.5, 11.0 | Half of ogr2ogr's |
| `ogr2ogr` copies the same features from a GeoPackage | 14.2, 18.0, 16.6, 15.7 | |
| `checkin` of 100 edits | 0.15, 0.21, 0.16 | 0.2 |
| `checkin` when the triggers are gone, as after a program has rewritten the layer | 29, 29, 25 | |

So a checkout is 1.2 to 1.7 times as fast as ogr2ogr, and misses its aim. It takes more processor time than ogr2ogr, 17 to 22 s against 13 to 17, and is ahead only by using several cores.

### The four interfaces

These are milliseconds on a running depot, from one loaded run of `python benches/crews_work.py SCRATCH_FOLDER FEATURES`. Each cell is for 1,000 features, and then for 100,000.
The conflicts, and each commit that is held or reverted, cover a fifth of them. Differences of up to twice are within the noise.

| Job | Rust | Python | HTTP | Command line |
|---|--:|--:|--:|--:|
| `index add place` | 120; 450 | 120; 380 | 120; 300 | 170; 330 |
| Find a point | 0.08; 0.12 | 0.1; 0.2 | 0.9; 1.3 | 9; 14 |
| Find a tenth, by box | 2.4; 210 | 2.4; 130 | 4; 130 | 17; 150 |
| Find by a field, with no index | 3.2; 180 | 3.5; 180 | 5.8; 140 | 11; 180 |
| `checkout` | 27; 1,200 | 27; 930 | 41; 920 | 31; 950 |
| `checkin` of 100 edits | 62; 76 | 53; 65 | 87; 380 | 69; 79 |
| `supersede` | 1.8; 3.3 | 2.6; 3.2 | 7.8; 4.9 | 14; 14 |
| `conflicts` | 3.9; 130 | 3.2; 220 | 7.8; 190 | 17; 170 |
| `conflicts --summary` | 2.6; 130 | 2.1; 99 | 6.6; 88 | 20; 94 |
| `resolve` | 8; 480 | 8.3; 360 | 17; 270 | 25; 330 |
| `held` | 2.9; 140 | 2.5; 140 | 12; 140 | 14; 130 |
| `reject` | 16; 510 | 16; 550 | 14; 390 | 30; 440 |
| `accept` | 17; 260 | 19; 220 | 13; 210 | 37; 320 |
| `revert --author` | 53; 1,900 | 48; 1,700 | 37; 1,500 | 76; 2,400 |

A check-in over HTTP grows with the file, since all of that travels both ways. A command pays about 10 ms to start.

### The status page

`cargo run --release --example crowded_depot DIR 20000 1000000` makes a depot with 20,012 members and a million conflicts. These are loaded times from `curl -w '%{time_total}'`. The aim is 100 ms.

| Page | Median of 11, in ms | Slowest |
|---|--:|--:|
| Overview | 102 | 108 |
| Vans | 87 | 106 |
| Held work | 97 | 104 |
| Conflicts | 100 | 115 |
| Conflicts, with their counts | 128 | 145 |
| Conflicts, by author and field | 116 | 138 |
| One conflict | 91 | 102 |
| `/metrics` | 95 | 139 |

The first request after a start reads all 20,011 of tonight's commits, and took 358 ms. The first list of conflicts took 118 ms.
The first count or filter by author, field or date reads every conflict, and took 2.7 s. Later ones read only those near a conflict that has changed.

## The speed of each interface

### The command line

Whole commands on reference parcels of about 200 bytes, from `benches/scripts/time_program.sh ROWS`. These are
ranges over three runs on 32 AMD EPYC cores that other work kept at a load of 40 to 60, with the files in the page cache.

| Command | 10,000 keys | 5 million keys (1.14 GB) |
|---|---|---|
| `import`, rows in key order | 30 to 43 ms | 2.2 to 2.9 s |
| `import`, shuffled | 33 to 41 ms | 3.4 to 4.2 s |
| `export` | 14 to 21 ms | 0.7 to 1.1 s |
| `export --format csv`, which reads twice | 16 to 27 ms | 1.9 to 2.6 s |
| `scan` | 12 to 19 ms | 0.6 to 0.7 s |
| `get` | 5 to 7 ms | 6 to 7 ms |
| `put` | 10 to 12 ms | 10 to 35 ms |

About 3 ms of each is the start of the process, so many single reads or saves are far quicker through the library.
`scan` uses one core with `--reverse` or `-n`, or if its range has a conflict.

### Python

Medians of three runs on four cores of a busy AMD EPYC virtual machine, with records of about 200 bytes. Single runs often
differ by a factor of two. Rust is built with mimalloc, as the program is; the package uses the system's allocator.

```sh
cargo build --release -p larchdb --example time_operations && python python/benchmarks/beside_rust.py 10000 5000000
```

| Operation | Rust, 10,000 keys | Python | Rust, 5,000,000 keys | Python |
|---|---|---|---|---|
| import a file | 32 ms | 22 ms | 3.7 s | 4.1 s |
| update every key | 12 ms | 16 ms | 2.3 s | 3.1 s |
| open | 170 µs | 220 µs | 170 µs | 230 µs |
| get, first time | 0.38 µs | 0.59 µs | 3.2 µs | 3 µs |
| get, cached | 0.32 µs | 0.51 µs | 0.87 µs | 1.3 µs |
| get from a branch | 0.77 µs | 0.99 µs | 1.4 µs | 1.8 µs |
| count a range | 0.26 µs | 0.51 µs | 0.83 µs | 1.3 µs |
| scan 10 keys | 0.88 µs | 1.9 µs | 1.5 µs | 2.9 µs |
| scan every key | 480 µs | 850 µs | 580 ms | 810 ms |
| prove and check | 11 µs | 11 µs | 16 µs | 16 µs |
| set one key | 1.5 ms | 2.1 ms | 1.5 ms | 2.6 ms |
| transaction | 960 µs | 620 µs | 1.5 ms | 480 µs |
| save 5,000 keys | 22 ms | 26 ms | 88 ms | 70 ms |
| diff them | 1.9 ms | 2.7 ms | 27 ms | 16 ms |
| commit them | 9.8 ms | 7.9 ms | 37 ms | 20 ms |
| merge them | 48 ms | 32 ms | 190 ms | 130 ms |
| history of a key | 10 µs | 21 µs | 13 µs | 22 µs |
| status | 18 µs | 25 µs | 62 µs | 72 µs |
| verify | 34 ms | 34 ms | 1.3 s | 1.3 s |
| gc | 95 ms | 66 ms | 130 ms | 130 ms |
| clone | 360 ms | 380 ms | 5.9 s | 4.5 s |
| sync 1,000 keys | 81 ms | 90 ms | 140 ms | 110 ms |

Short scans are the widest gap among reads: Python makes three objects for each item, and Rust makes none.

### HTTP

One million reference keys, on loopback, on a virtual machine with 32 AMD EPYC cores that was busy with other work
(load average over 100), which slowed the disk's syncs most. Each figure is the median and range of three rounds, as
elapsed time over operations, and includes the client.

```sh
cargo run --release -p larchdb --example time_http -- time-http
```

| Operation | At once | Rust API | HTTP |
|---|---|---|---|
| get | 1 | 2.6 µs (2.2 to 5.3) | 37 µs (35 to 43) |
| scan 100 | 1 | 27 µs (19.9 to 39) | 218 µs (202 to 231) |
| get | 16 | 1.9 µs (1.7 to 2.1) | 17.8 µs (15.6 to 22) |
| scan 100 | 16 | 10.2 µs (9.3 to 11.0) | 74 µs (61 to 93) |
| scan all | 1 | 155 ms (137 to 164) | 325 ms (283 to 341) |
| scan all, reversed | 1 | 165 ms (142 to 177) | 784 ms (730 to 883) |
| count | 1 | 1.0 µs (0.9 to 1.0) | 46 µs (37 to 46) |
| proof | 1 | 3.5 µs (2.5 to 3.9) | 100 µs (76 to 108) |
| log | 1 | 1.1 µs (1.1 to 1.2) | 286 µs (264 to 356) |
| history | 1 | 8.7 µs (8.1 to 8.7) | 55 µs (53 to 66) |
| status | 1 | 25 µs (25 to 27) | 114 µs (90 to 128) |
| diff 10 | 1 | 10.9 µs (10.7 to 12.3) | 506 µs (336 to 560) |
| conflicts 10 | 1 | 7.1 µs (6.9 to 7.3) | 350 µs (347 to 415) |
| diff 100,000 | 1 | 221 ms (172 to 221) | 609 ms (443 to 701) |
| conflicts 100,000 | 1 | 138 ms (128 to 160) | 302 ms (266 to 319) |
| put | 1 | 4.9 ms (3.6 to 4.9) | 6.8 ms (5.4 to 7.1) |
| put with If-Match | 1 | 4.3 ms (3.8 to 4.4) | 6.6 ms (6.6 to 7.1) |
| put | 16 | 1.0 ms (1.0 to 1.2) | 1.1 ms (1.0 to 1.1) |
| put with If-Match | 16 | 1.1 ms (0.9 to 1.1) | 1.2 ms (1.2 to 1.3) |
| put and commit | 1 | 8.0 ms (8.0 to 13.5) | 10.4 ms (10.3 to 11.7) |
| branch and merge | 1 | 10.1 ms (10.1 to 11.3) | 13.4 ms (13.3 to 14.7) |
| branch and save 100 | 1 | 6.4 ms (5.3 to 641) | 11.0 ms (9.1 to 14.2) |
| branch and save 1,000,000 | 1 | 948 ms (916 to 1,913) | 1,700 ms (1,644 to 1,845) |
| put 64 MiB | 1 | 121 ms (118 to 191) | 255 ms (232 to 264) |
| get 64 MiB | 1 | 15.0 ms (13.9 to 19.0) | 70 ms (67 to 87) |

Small answers in lines pay for a second thread, which lets long ones stream.

## The whole night at other sizes

These nights are of 49bbd794, with one depot and three vans, on a virtual machine with 32 AMD EPYC cores. Each column is one run, except for the tenth, which has two. All passed the checks.

| | Full size | A tenth | A fiftieth | The same, aged 12 nights | The same, GeoJSON |
|---|--:|--:|--:|--:|--:|
| Edits; keys | 8 million; 2 billion | 800,000; 200 million | 160,000; 40 million | | |
| Night, median van, s | 211 | 38, 40 | 14 | 16 | 15 |
| **Night, worst van, s** | **213** | 39, 40 | 16 | 18 | 17 |
| The links' floor, s | 186 | 18 | 3.7 | 3.6 | 2.6 |
| Last edit in mainline, s | 49 | 16, 17 | 12 | 13 | 14 |
| Merged at 30 s | 13% | all | all | all | all |
| The depot: µs an edit; peak MiB | 112; 4,643 | 127, 125; 2,005 | 129; 808 | 132; 828 | 229; 1,095 |
| The worst van: the same | 54; 1,065 | 66; 649 | 64; 374 | 72; 419 | 130; 477 |

The full size ran with `--crews 100 --edits 80000 --workload lean`, and **with the depot's store in memory, which flatters the depot.** It has not been run with 800 crews.
It took 27 minutes to prepare, and about 65 GB of disk. The smaller nights had 20 cores, beside an import on the other twelve.

## Beside other stores, before 0.4

Each ratio says how many times better Larch was, from medians of three runs of 42cb55ed. [Every engine on every shape](point-reads.md#beside-other-stores-at-42cb55ed) and [the single saves](single-saves.md#beside-other-stores-at-1b5a9935) have pages of their own.

| | Larch on parcels | Compared with | Parcels | The worst shape | Aim |
|---|--:|---|--:|---|--:|
| Uniform reads | 245,000 a second | The best versioned store | 2.2 | **0.9**, *XML titles* | 2 |
| Skewed reads | 905,000 a second | LMDB | **0.62** | **0.26**, *XML titles* | 0.7 |
| Scans | 12 million keys a second | The best versioned store | 4.5 | **1.2**, 4 KB values and Cambridge | 2 |
| A diff of a day's updates | 19.3 ms | The best versioned store | 4.4 | 3.0, *GeoJSON features* | 2 |
| Size on disk | 91 MB | The best versioned store | **1.8** | **0.9**, Cambridge | 2 |

These are wire bytes over raw bytes, for 10,000 edits to 2.5 million keys: one run of 6a9f7b8 for Larch on Cambridge, and of 902b5fc for the rest. 10,000 single saves cost 1.00 times the bytes of one batch.

| | Scattered | Clustered | Opaque | Cambridge, 2013 to 2014 |
|---|---|---|---|---|
| Raw bytes | 1.76 MB | 1.77 MB | 1.77 MB | 5.09 MB |
| **Larch, a van sends its day** | **0.092** | **0.088** | **0.899** | **0.0058** |
| **Larch, another van learns it** | **0.092** | **0.088** | **0.898** | **0.0057** |
| Larch, with no shared version | 0.481 | 0.378 | 1.16 | 0.050 |
| SQLite patchset, a column for each attribute, zstd -19 | 0.167 | 0.160 | 0.928 | 0.107 |
| zstd -19 against the old values (Cambridge: the old edition) | 0.164 | 0.157 | 0.923 | 0.087 |
| zstd -19 of the sorted change | 0.320 | 0.314 | 0.917 | 0.108 |
| git's thin pack, up to 1,000 records a file | 0.418 | 0.242 | 1.07 | 0.148 |
| rsync with zstd, at its best block size | 4.45 | 1.91 | 8.17 | 0.132 |

## Bad nights on eleven shapes

[The method](../docs/evidence/night-costs.md) is unchanged, but these builds had no review to hold a rewrite. Each figure is a van's bytes over one direct delta, and bold misses the aim.

| The van | Aim | scattered | clustered | opaque | short | random-keys | text | wkb | tiny | large | features | titles | MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Changes depot after a split | 1.2 | 1.05 | 1.17 | 1.05 | 1.10 | 1.07 | 1.04 | 1.05 | 1.06 | 1.14 | 1.05 | 1.05 | 221 |
| Misses a rewrite of every record | 1.2 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 385 |
| Takes a wipe, then its revert | 0.01 | 0.0000 | 0.0000 | 0.0000 | 0.0019 | 0.0000 | 0.0000 | 0.0001 | 0.0001 | 0.0000 | 0.0000 | 0.0000 | 25 |
| Misses both | 1.2 | 1.03 | 1.03 | 1.01 | 1.17 | 1.03 | 1.04 | 1.04 | 1.06 | 1.03 | 1.04 | 1.05 | 96 |
| Is away for 60 nights | 1.2 | 1.13 | 1.01 | 1.12 | 1.04 | 1.13 | 1.01 | 1.01 | 1.01 | 1.16 | 1.01 | 1.01 | 222 |
| Is away for 300 | 1.8 | 1.01 | 1.01 | 1.00 | 1.06 | 1.01 | 1.01 | 1.01 | 1.01 | 1.01 | 1.01 | 1.01 | 223 |
| Is cut off every 200 KB | 1.15 | 1.04 | 1.04 | 1.05 | 1.01 | 1.05 | 1.05 | 1.04 | 1.04 | 1.06 | 1.04 | 1.04 | 218 |
| Sends a rewrite of every record | 1.2 | 1.00 | 1.00 | 1.00 | 1.01 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 801 |
| The same commit, between depots | 1.2 | 1.00 | 1.00 | 1.00 | 1.01 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |  |
| Reverts its own wipe | 0.01 | 0.0005 | 0.0005 | 0.0001 | **0.0198** | 0.0004 | 0.0004 | 0.0007 | 0.0012 | 0.0002 | 0.0007 | 0.0006 | 666 |
| Uploads on a mainline that the depot has dropped | 1.2 | 1.05 | 1.16 | 1.04 | 1.15 | 1.07 | 1.06 | 1.06 | 1.04 | 1.05 | 1.06 | 1.07 | 231 |
| Relays through two neighbours | 1.2 | 1.01 | 1.01 | 1.00 | 1.06 | 1.01 | 1.01 | 1.02 | 1.02 | 1.01 | 1.01 | 1.01 | 142 |
| Their hop to the depot | 1.2 | 1.01 | 1.01 | 1.01 | 1.03 | 1.01 | 1.01 | 1.02 | 1.01 | 1.01 | 1.01 | 1.01 | 142 |
| Loses those links again and again | 1.2 | 1.08 | 1.09 | 1.02 | 1.09 | 1.06 | 1.09 | 1.09 | 1.10 | 1.07 | 1.10 | 1.12 | 160 |
| Their hop, likewise | 1.2 | 1.08 | 1.09 | 1.02 | 1.05 | 1.06 | 1.08 | **1.48** | **1.49** | 1.07 | 1.09 | 1.11 | 160 |
| Finds no depot until all have met | 1.5 | 1.49 | **1.61** | 1.39 | **2.20** | **1.51** | **1.70** | **1.58** | **1.60** | **1.60** | **1.58** | **1.63** | 63 |
| Meets a van with 40 unsent commits | 1.2 | 1.14 | **1.35** | 1.07 | **1.36** | 1.14 | 1.17 | **1.21** | 1.17 | 1.03 | 1.16 | 1.15 | 379 |
| Has a good night on one link: the wire ratio | 1.03 | 0.07 | 0.07 | 0.89 | 0.04 | 0.06 | 0.04 | 0.03 | 0.17 | 0.02 | 0.01 | 0.01 | 319 |

Figures are single runs. The first four rows are of 0a904ff.
Those with absences and cuts are of the change that landed as 9857f2c, before its last rebase and without f6a7f85. Those with lost links are of the later change to small first records. The other later rows are of 1cfe0b0, except that the revert of `large` is of the commit that mended it.

The causes of the misses in those rows come from reading the code, and not from traces.

| Miss | Why |
|---|---|
| Links that drop | In the measured build, a cut could waste all that had followed a pushed piece, so the miss moved between shapes from run to run. That is fixed, and the rows have not been measured again |
| No depot | The worst van takes in and passes on its neighbours' days, and later learns them as mainline. Those days are only 1,000 edits, so each commit's signature and each delta's start weigh much |
| 40 unsent commits | The van lacks the mainline that they were made on, so each key that has changed since costs a [whole value](../docs/design/links.md#large-commits) |
| The revert of `short` | The lost values are four bytes each, so what any commit and step cost is 2% of them |

After a long absence the depot rebuilds the van's mainline, and sends [one step from it](../docs/design/sync.md#choosing-a-route). At full size it can undo only about 20 nights, and a van that
was away for longer takes each night's step. On these stores that way costs 1.1 to 2.1 for 60 nights, and 1.2 to 3.9 for 300 (0a904ff), with `short` the worst.

With 2 million `scattered` records, the first four rows gave 1.05, 1.00, 0.0000 and 1.02, in at most 221 MiB. Larger stores have not been run.

## A depot's history before stored format 3

Before stored format 3, a depot had 4,765 files at 300,000 commits and 43,194 at 3 million, and its clone took about 100 µs a commit. Those [earlier figures](packs-of-history.md#as-history-grows)
are from four busy cores, with 100 commits to a step, so only their counts can be compared with [later ones](../docs/evidence/ten-years.md).
