# Saves, collection and disk at 10,000 keys

**Problem.** At this size saves, merges, a clustered diff, collection and the size on disk are all short of twice the best peer.
We had put that down to one `fdatasync`. It is only part of the cause.

## Where the time goes

From a sampling profile and a trace of system calls, on a busy machine. Shares are of processor time, which leaves out the wait for the disk.

| Operation | Syncs | Largest shares |
|---|---|---|
| Save 40 edits | 1 | Making and writing nodes 65%, of which a trial of zstd is 9 points; the sync's own work 18% |
| Commit them | 1 | Diff and the change's trees 34%; the sync 23%; deriving the key from its record 10%; signing 10% |
| Merge | 1 | The sync 40%; walking history 33% |
| Collect | 17 | Cutting undo's moves down to their keys 33%; copying the log's live nodes 33%; making the parcels' folders, once, 10% |
| Clustered diff | 0 | Flat. It takes 16 µs when repeated at once, and 23 straight after a sync |

## What changed

Both were measured with the builds taking turns on a busy machine.

| Change | Before | After |
|---|---|---|
| Fill the log with zeros ahead of syncs of up to 128 KiB, not appends of up to 16 (28e8534): a scattered save, median of 15 runs | 1.14 ms (0.99 to 1.58) | 0.90 ms (0.73 to 1.62) |
| Read neighbouring entries together when rewriting a segment (0ab5497): collection, three runs | 13.4 to 13.8 ms | 12.3 to 12.7 ms |

A scattered save writes about 90 KB. Each one grew the file, so its sync waited for the file system's journal and took twice as long.
The mean fell as much as the median. The slowest single saves were worse in that sitting (2.7 ms at the 99.9th percentile against 1.9, with
ranges that overlap), though their appends were filled ahead before too.

## What was not changed

| Idea | Why not |
|---|---|
| One sync for a save and its commit | They are two calls, and each is durable when it returns |
| No trial of zstd for a few dozen leaves | Data that suits zstd far better than a template would then be stored larger |
| A reserve that starts smaller | The log alone is 0.92 MB, over half of prolly-map's 1.79. The 0.53 MB of reserve is what lets a full disk be collected |
