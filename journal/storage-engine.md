# Segments addressed by place, or an engine keyed by hash

**Problem.** A replica has 100 million nodes and a night replaces 8% of the leaves, at random. Neither an index of all
hashes nor a second copy of the data fits a van.

**Options.** Both were built on the same tree code and run on 5 million reference keys, 4 cores of an idle virtual
machine, a 256 MiB cache, and nights of 20,000 scattered edits with the page cache dropped first. One run each.

| | Segments | redb 5.0.1, keyed by hash |
|---|---|---|
| Import, keys/s | 1,750,000 | 935,000 |
| On disk after import | 383 MB (469 with plain zstd, as the rival has) | 615 MB |
| Cold night, edits/s | 49,000 (44,000 to 60,000; 30 nights) | 5,300 (5,100 to 6,100; 5 nights) |
| Collection | 0.02 to 0.88 s | 1.6 to 2.8 s, and its sweep blocks writers |
| Memory to mark a node | 1 bit | a 32-byte hash in a set |
| On disk after nights | 386 to 459 MB over 30 | 822 to 943 MB over 5, still rising; 628 after 16 s of offline compaction |

The rival is `crates/store/examples/redb_rival.rs`, added in 9e7d268 and removed in 68616b7. It got its best case for
writes: a whole save is buffered, sorted and put in one transaction. Its reads were not batched, because redb has no
call for that, and that is part of the ninefold gap. The rest is that hashes are random: every new node dirties its own
page of the engine's tree. An LSM engine would write better and was not tried.

**Choice.** Segments. They also give what the engine could not: several writing processes, and clones by hard link.
The price is that equal nodes written twice are stored twice, and that repair must search footers for a node's children.

## One log for all processes

A small save must cost one sync, and a process for each save must not leave a file for each. Three shapes were weighed on
paper, and only the last was built:

- *A log for each process, merged by sequence number.* Opening would read as many logs as there were ever writers.
- *Nodes kept in memory until the commit.* A node needs its place when it is written, and another process may seal that
  segment before the commit.
- *One log that is itself the open segment.* A place is final at once, and a commit's sync covers its nodes because they
  precede it. Each write takes a file lock.

Appending and syncing take separate locks, which gives group commit across processes with no more code. Eight threads
save 6,600 times a second where one saves 3,000.

Folding recent records into the catalog tree was first planned as part of rotation. That would run the parallel tree
writer under the append lock while the pool's threads wait for the same lock. Folding is an ordinary session instead,
and checking a batch's expectations reads on the calling thread for the same reason.

## Pins

The simplest rule is LMDB's: keep everything since the oldest reader. One snapshot left open for a week would then hold
a week of nights. Here a session pins only the log that it began in and the segments that it wrote to. The collector
rebuilds that session's records from the log, and marks only where they differ from the current ones.

## Misses

A single save takes about 330 µs where a bare sync takes 120 to 170, so it runs at under half the disk's limit.
Timers on a shared machine split one of 360 µs into: the sync 179, tree work and the benchmark's own checks 58,
compressing and caching 39, rotation 29, the rest of the commit 20, reading leaves 19, appending 15. A save is 17 KB, of
which three inner nodes are most. Zeroing the log in 4 KiB writes, to avoid large folios, made rotation slower (48 µs)
and the sync no faster. [Single saves](single-saves.md) has what became of rotation.
