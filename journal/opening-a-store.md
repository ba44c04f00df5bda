# Opening a store

## The problem

A command that finds no other process on the store recovers it, which means reading the current log: up to 4 MB. On a
store of 200,000 keys `larch get` took 3.8 ms with a fresh log, and 6.4 to 7.9 ms with a full one. Page faults rose from
440 to 1,550, one for each page of the log, so the suspect was the fresh buffer and not the reading.

## Options

- *A smaller log.* Every rotation costs several syncs and repeats the catalog, so saves would pay for it.
- *An index written at a clean exit.* It is a new file format, and a second way to open a store that could be wrong.
- *Reading through one small buffer.* Recovery must know the durable position before it takes any frame, so the log is
  read twice: once for its headers, and once for its frames. This was chosen, as it changes nothing on the disk.

What lies past the durable position is still read in one piece, because recovery writes back the very bytes that it
checked. Reads start at 4 KiB and grow to 128 KiB, so the small logs of the crash tests cross their edges too.

Medians of 100 to 150 commands, three rounds, on a shared 32-core machine. Starting the program takes 2.5 ms of each.

| | Before | After |
|---|---|---|
| `get` | 6.7 to 8.8 ms, 1,550 faults | 4.4 to 4.8 ms, 550 faults |
| `put` | 9.4 to 15.5 ms | 6.0 to 7.7 ms |

## Back towards e7d3cb9

In 0.3 `larch put` took about half as long again as in e7d3cb9. Page faults were again the measure: 1,435 against 589, with a well-filled log.

- **A save read the whole log a third time,** into fresh memory. The last process's mark is never synced, so each new process takes the path for a failed sync, which checked every frame.
  It now starts at the last frame that is known to be durable.
- **The first reading of the headers now starts at `acknowledged`.** No header before that can say that more was durable.
- **Every command's options were built,** to parse one. They are now built on demand. A doc comment on a shared struct of options then replaced the help of each command that used it, which the command reference showed.
- One buffer serves all the reads of the log, and the program leaves without letting the allocator give back its pages.

| Median ms of `benches/one_put.py`, on three cores of a busy machine | e7d3cb9 | 0.3 | Changed |
|---|--:|--:|--:|
| The first three changes: a new replica | 6.39 | 9.88 | 8.15 |
| 200,000 rows | 9.50 | 13.32 | 9.29 |
| All four: a new replica | 6.01 | 9.19 | 7.46 |
| 200,000 rows | 8.78 | 12.40 | 8.48 |

What remains is the second sync, one thread, and a larger program: the loader touches 197 pages to relocate it, where it touched 90.
