# Figures of earlier builds

These stood in the docs of 0.2, and were not measured again for 0.3.0 in this form. Each part names its build. *Now* means that build.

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
cores too, except in the last run of each kind. [Scale](../docs/evidence/scale.md) goes on to larger data.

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
