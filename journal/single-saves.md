# Single saves and the log's rotation

**Problem.** One save in 240 took 7 ms, to redb's 0.8. It started a new log: 4 MiB of zeros, and seven syncs.

**Bytes are not the cost.** A save writes about 17 KB, so writing nodes as patches looked like the way. A test of the disk
said otherwise (medians of 1,500 writes, each with its sync, taking turns):

| Write | µs |
|---|---|
| 600 bytes over zeros | 100 |
| 17,000 bytes over zeros | 104 |
| 20 KiB over zeros, with `O_DIRECT` | 101 |
| 17,000 bytes appended to the file | 263 |

Patches would only have made rotations rarer, and would have tied dead nodes to live ones in collection and repair. They were
not built. The zeros are needed, but no save has to wait for them.

## Options

Times are medians on a shared machine.

| Design | The save that rotates pays | Verdict |
|---|---|---|
| Fill the whole log at rotation | 6 to 7 ms at the 99.9th percentile | The start |
| Grow it 256 KiB at a time; the footer shares the old log's sync; overwrite `head` in place | 1.5 to 1.8 ms | Making the file was half of that |
| Also make the file in an earlier save (db7513a) | 0.6 ms, and 0.5 to 0.9 for the earlier one | Kept |
| Fill the whole next log on another thread, 128 KiB to a sync (cb05f7f) | as above, with no earlier cost | Reverted |

On the shared machine the thread seemed to win: the mean save was 14 to 32 µs above the median, against 28 to 83 without it.
On an idle one it gained nothing, so the simpler design stays.

Overwriting `head` needs two copies, since one may tear. That also lets either rot. A copy that cannot be *read* is still an error:
after a crash the two may differ, and a passing read error would then choose the older log while the newer stayed on the disk.

## Result

`larch-bench replica` on an idle machine with 32 AMD EPYC cores: the median of three runs, and their range. The start and redb
are from one sitting, and the other two took turns in a second. Those two also have a new node cache, and pack inner nodes.

| | The start (6114644) | Kept (c470bb2) | With the thread (cb05f7f) | redb |
|---|---|---|---|---|
| 5 million keys: saves/s | 2,815 (2,751 to 3,199) | 3,054 (2,584 to 3,238) | 3,077 (2,732 to 3,389) | 2,569 (2,394 to 2,966) |
| Their 99.9th percentile, ms | 7.0 (6.3 to 7.7) | 1.6 (1.5 to 1.9) | 1.5 (1.3 to 1.7) | 0.70 (0.61 to 0.84) |
| The worst, ms | 21 (19 to 22) | 15 (3.1 to 15) | 2.4 (1.7 to 5.9) | 11 (9.5 to 14) |
| 16 threads: saves/s | 4,762 (4,576 to 4,872) | 4,702 (4,004 to 5,165) | 4,867 (4,411 to 5,371) | 2,470 (2,241 to 2,731) |
| Their 99.9th percentile, ms | 13 (12 to 16) | 6.6 (5.5 to 34) | 20 (14 to 49) | 103 (101 to 106) |
| 10,000 keys: saves/s | 3,464 (3,424 to 3,651) | 3,804 (3,533 to 4,192) | 3,881 (3,844 to 4,004) | |
| Their 99.9th percentile, ms | 7.0 (6.6 to 7.1) | 1.3 | 1.3 (1.2 to 1.4) | |

**The tail is a quarter of what it was, but the rate did not improve.** The second sitting was the faster: in the first, the code
with the thread made 2,711 (2,285 to 2,716) saves a second. We expected to gain 10%. The median save became 4 to 50 µs slower
over the same commits, and the profile is flat: no function of Larch's takes over 6%. About half of a save is its sync. The rest
is hashing and encoding four nodes, 16 `flock` calls and six writes. We did not find the cause of the rare waits of 15 ms and more.

## Against SQLite

A single save makes 0.62 of SQLite's rate ([the figures](figures-of-earlier-builds.md#single-saves)). To see what a different way of writing could gain, a C program made only the
system calls of each design, in turn, 1,500 times. The machine was busy, so these are the 5th percentile and the median.

| Calls | µs |
|---|---|
| As SQLite: one page, and a sync | 106; 199 |
| As Larch: five appends under locks, three checks by name, a sync, the note and the mark | 128; 221 |
| The nodes and the commit in one append | 117; 211 |
| That, with no mark | 116; 212 |
| One direct, synchronous write, with no lock or check | 101; 198 |

So the calls are about 22 µs of a gap of 150, and one append would gain 11. The rest is some 160,000 instructions with no peak, of which hashing is a fifth,
and making the log grow.

| Design | Verdict |
|---|---|
| Sync a record of the edit while the nodes are being hashed | The only one that could reach SQLite. The save would be acknowledged before its root and nodes were durable, against promise 1, and recovery would have to run the tree's writer. Not built |
| One append | 3% of a save, for nodes that must be named before they have places. Not built |
| Drop a replaced node from the cache at once (e13f160) | Kept. About 10,000 saves to 40,000 keys peaked at 67 MB in place of 323, with a fifth of the page faults. We expected a tenth more speed, and could not show it at a million keys |

**A save is still a tenth slower than 0.1's,** by 29 µs of processor. Since 0.1 each commit looks up three files by name, each append reads the
last frame's header back, and each sync notes its position in `acknowledged`. Those keep a save from being acknowledged into files that are no longer the store's, so they stay.
They are the likely cause, but were not timed one by one.

## Beside other stores, at 1b5a9935

How fast one replica saves, beside other engines. [Performance](../docs/evidence/performance.md) has reads and the peers' settings, and
[The speed of each interface](figures-of-earlier-builds.md#the-speed-of-each-interface) has Python, HTTP and the command line.

```sh
cargo build --release --manifest-path benches/Cargo.toml
taskset -c 0-3 benches/target/release/larch-bench writes larch DIR --shape text --keys 200000 --edits 0 --seconds 0.7    # or sqlite, rocksdb, doltlite
```

The figures are of 1b5a9935, on four cores of an AMD EPYC virtual machine that ran nothing else, on a shared host. Engines took turns, every save is durable when it
returns, and every result is checked. A cell is the median of three runs. Bold marks a missed aim. Nothing was tuned to the shapes in italics.

### Single saves

Each save changes one key, among 200,000, or among 30,000 values of 4 KB. The cells are saves a second.

| Shape | One writer: Larch | SQLite | Ratio | DoltLite | Ratio | 64 writers: Larch | RocksDB | Ratio |
|---|---|--:|--:|--:|--:|---|--:|--:|
| Parcels | 1,620 (1,580 to 1,620) | 4,090 | **0.40** | 2,240 | **0.7** | 13,700 (12,400 to 13,900) | 45,800 | **0.30** |
| Text | 1,540 (1,370 to 1,540) | 4,010 | **0.38** | 2,130 | **0.7** | 10,800 (9,310 to 11,700) | 41,800 | **0.26** |
| WKB | 1,420 (1,390 to 1,520) | 4,080 | **0.35** | 2,080 | **0.7** | 12,400 (10,900 to 14,100) | 38,900 | **0.32** |
| 4 KB | 1,400 (1,390 to 1,420) | 3,160 | **0.44** | 35 | 39 | 12,100 (10,700 to 12,300) | 30,700 | **0.39** |
| *GeoJSON features* | 1,470 (1,440 to 1,550) | 4,040 | **0.36** | 1,800 | **0.8** | 10,900 (9,930 to 11,400) | 40,100 | **0.27** |
| *XML titles* | 1,210 (1,200 to 1,580) | 3,230 | **0.37** | 2,160 | **0.6** | 8,980 (7,460 to 11,800) | 42,900 | **0.21** |

One writer is about as fast as in 0.2. **64 writers are 10 to 22% slower than in 0.2,** in the same runs.

The aims are 1 against SQLite, 2 against DoltLite and 0.7 against RocksDB. The misses have two causes:

- That build synced the disk twice for each save, which was most of one writer's time. Larch now [syncs once](../docs/design/storage.md#why-a-save-is-safe), and this table has not been measured again.
- It answers only once the new root and its nodes are durable, so it builds, hashes and writes a path of the tree for each key. RocksDB only logs the edit.

The journal has the details for [one writer](single-saves.md) and for [many](many-writers.md).
