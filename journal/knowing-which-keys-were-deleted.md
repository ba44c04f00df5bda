# Knowing which keys were deleted

A row with no stamp may be older than the deletion of its key. So it must be refused if the key was ever deleted, and saved if it never existed.

## The problem

Only a depot could tell the two apart, and it read the whole ledger for each import to do so. A van that had joined after any deletion refused every new row of a
table (F901), and so did nearly every device. Plain JSON Lines rows were let through in that case, and brought deleted keys back (F58). Scripts on real processes showed both.

## Options

Only the sketch and the last were built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Save every row that is not known to be deleted | An old table brings back deleted records on a van |
| Save rows whose prefix no stored key has | It brings back a table that was deleted whole |
| Three-byte hashes of deleted keys in the ledger | After a million deletions, 6% of new keys match one |
| A sketch in each commit's summary: first key, last key and a Bloom filter | Built first, and replaced. Each import read every sketch, and false matches add up with age. One old commit with no sketch made a van refuse everything, and an upgraded fleet always has one. Devices have no ledger |
| Tombstones in mainline's version | Exact, and they would travel with steps and slices. But every mainline's id would change, and old deletions would have none |
| Mark the write as presumed new, and have the depot make a conflict | It needs no storage, but it is a rule of merging that searches all history, and the user hears only after a sync |
| Ask a depot for all deletions in a doubtful span | One request would serve vans and devices. But a scattered commit spans everything, so each night would resend all of history's deletions |
| A local tree of deleted keys, made from exact lists | Chosen |

## The design

- A commit's summary lists its deleted keys if they fit in 64 bytes, and otherwise gives their span. That works by bundle and from van to van.
- For any other commit a van compares its own mainlines, within that span. They hide only keys that came and went between two of them, so it asks a depot for just those. If the depot has dropped the van's mainline, it works those keys out from history. The depot stores each commit's list, so 800 vans do not each make it compare the commit again.
- Each full replica folds the lists into one tree, and notes the ledger that it has reached. An import looks its keys up there, and reads only the ledger's newer entries.
- A slice brings the deletions in a device's ranges: all of them for a new range, and afterwards those of the new commits. The device notes the ranges for which it has them all.
- Where a list is missing, the replica tries the commits and mainlines that it still has, and otherwise refuses the keys in the span.

At first summaries listed up to 1 KiB of keys, and a depot sent whole lists for the rest. That sent each deleted key twice, once in the step and once in a list.
The worst nights of three seeds of `larch-sim --nights` went from 1.48, 1.44 and 1.25 direct deltas to 1.61, 1.62 and 1.86. With the present design they are 1.47, 1.45 and 1.35.

The lists also left out put-backs, so that an import which was undone could be made again anywhere. That was wrong: a crew's deletion of its own unmerged record is
a put-back too, and a device brought such a record back. An undone import now needs `--keep-mine` once the undo is in mainline, as a reverted one does.

The record is derived. If it is damaged it is dropped and made again, and it is not written on a disk that is nearly full.

## Costs and limits

Each deleted key is stored once more on every full replica, and twice if it is in a summary or a list. A van also reads the night's changes once more, in the background, within the spans of unlisted commits. The record grows with the number of keys that were ever deleted.

A wipe of a billion adjoining keys costs a link almost nothing, and its list would cost gigabytes. So a commit that deletes over 100,000 keys is never listed. A van without that
commit refuses new rows in its span. The cost at the size of a real fleet has not been measured.
