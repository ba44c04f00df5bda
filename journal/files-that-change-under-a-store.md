# Files that change under a store

## The problem

The crash tests cut the power and failed every write, but assumed that nobody else touches the directory. People do. A restore
by `mv` and `cp -a` under a running server, a cleared `run/`, a deleted `head` and a zeroed end of the log each lost
acknowledged saves, while `verify` and `/health` found nothing.

## Locks

A lock on a deleted file excludes nobody who comes later.

- *Check each lock's file after taking it.* That is the usual recipe, but it misses a deletion while the lock is held, and a
  transaction holds one for as long as it likes.
- *Lock bytes of the directory,* which cannot be deleted. An exclusive byte lock needs a descriptor that is open for writing,
  and a directory has none.
- *One lock file, vouched for by a shared byte lock on the directory* at that file's inode number. This was chosen. A plain
  `flock` on the directory would say only that someone is there, and a process that is exiting drops its two locks at different
  moments, so a newcomer would have needed a timeout.

With one descriptor for all locks, a fork handler can take it from a child, which dozens of files had made impractical.

A server that finds its files gone stays up and refuses. Exiting would have systemd open the restore while `cp` is half way.

## The end of the log

Zeros look the same whether or not frames were once there, so the evidence must lie elsewhere, and a second sync would about
double the time of a save.

- *The shared page* already holds the durable position, but people delete `run/`, and were told that they may.
- *The log's first page* would add a second, distant write to each sync.
- *A third sector in `head`* makes 0.1 call the file damaged, and not newer.
- *A file that is written after each sync and never synced.* Chosen. It can only lag, so it never accuses a sound log.

An old `head` is recognised without that file, because nothing is appended to a log before `head` names it.

## What it costs

Only the chosen design was built. Single-key saves to the store alone, with 200,000 keys: this build and 0.1 in one process,
alternating every 100 saves, medians of three rounds of 5,000. The machine's 32 cores had a load of about 50.

| | 0.1 | Now |
|---|---|---|
| tmpfs, so processor time alone | 72 to 73 µs | 91 to 92 µs |
| ext4 | 174 to 245 µs | 195 to 271 µs |

That build looked up three names both before and after each commit. We guessed that those were most of the 19 µs, and cut them to
three in all. At a load of 90 the gap on tmpfs was still 18 to 20 µs (on 98 to 135), and on ext4 a save took 1.9 to 3.8 ms against
1.3 to 2.6. A later profile on tmpfs found no single cause. Fourteen calls for byte locks take 7% of a save, the three names 5%, and reading back
the last frame's header before each of six appends about 2%. Checking that header once a commit would let frames be written into a file that
something else has replaced, so it stays. The way to win the time back is to append a save's nodes together, and that is not built.

## Full disks

On a loop device, 0.1 died of `SIGBUS` in ten commands of ten on a full Btrfs disk. With the lock file marked `NOCOW`, none does.
Shared memory in `/dev/shm` would also cover ZFS, but two containers that share a replica do not share that.

Two guesses about the reserve were wrong. Cutting its end off frees nothing on Btrfs, which keeps an extent until all of it
goes, so it is now emptied and allocated again. And `cp -a` copies it as a hole, so writers now look at its blocks and not
only its length.
