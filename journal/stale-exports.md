# Stale exports

The guessing that this entry describes has been replaced by [stamps](stamps-in-exported-rows.md).

## The problem

A crew exports a district, syncs, edits one row and imports the file. In 0.1 every other row put its old value back, with no
conflict, and `--replace` deleted the other crews' new keys too. Telling an edit from an old value takes a third version: what
the file showed when it left. There are two questions, how to keep that and how to find it again.

## Keeping it

| Option | What it costs |
|---|---|
| Pin the exported version, as a tag does | Every leaf that is edited afterwards, anywhere in the store: about 48 GB a night on a van |
| Copy the range into a tree of its own | The size of the export, at once. A whole export doubles the store |
| A hash of each record | Little, but a respelt record has another hash, and there is no old value to merge fields against |
| A version with overrides, moved on at each collection | Chosen. Nothing at first, then the old values of the keys in the range that have changed |

A million keys were exported whole, and 4,000 scattered ones were then edited. After two collections the store's segments
were 16,496 KiB with nothing kept, 16,556 KiB with the export's baseline, and 21,492 KiB with a tag in its place.

The same record can serve a working copy. After an import, the file's own edits go among the overrides of a new baseline, so
the file can be edited and imported again, and an edit can be taken back in it. Undoing the import drops that baseline.

Old values cannot be kept without bound, since a forgotten export of everything would gain the fleet's whole day each night.
Past a sixty-fourth of the keys the oldest baseline is let go, and only its name is kept, to refuse the file by.

## Finding it

None of the first three was built. Each fails on a file that the programs really produce.

| Option | Why not |
|---|---|
| A mark in a member of the collection, or in a file beside it | A GeoPackage drops foreign members, CSV has none, and people copy one file. |
| A column with the export's id | It survives, but changes the columns of every export, and a row that a script appends to the file is then short. |
| The file's path | `ogr2ogr` cannot write in place, so the file nearly always has a new name. |
| The contents | Chosen. The baseline that explains the file with the fewest edits is the one. |

It costs a second pass over the file, and only on a replica that has exported.

Contents cannot settle everything. Export `k=A`, sync `k=B`, export again, and import a file with `k=A`. It is either the first
export or the second with the old value typed back, and the bytes are the same. Taking it for the first loses an edit, and
taking it for the second undoes another crew. So the file's name decides if it is the name of just one export.
So does its likeness: a district's table did not come from a later dump of everything. Otherwise the file is refused.
Past ten such records it is taken for the older, since nobody retypes that many.

If the two exports differ in one field only and the file has a third value there, nothing points to either. The newer is
taken, because a conflict for every second edit of a record would be worse.

A file that no export explains is saved as it is. Without that test, any feed of rows would have made conflicts with a dump
that somebody took last month.

## On another replica

A baseline stays where it was made. An export from a depot, imported on a van, still undid every edit since, with exit 0.
The options were weighed, and only the last two built. None was timed.

| Option | Verdict |
|---|---|
| Send each export's record round the fleet | It names a mainline that a van drops in two days, and old values or fingerprints would add to every night. |
| A mark in the file | Lost in conversion, as above. And it too names a version that may be gone. |
| Look for the row's values in the key's history | Chosen. It keeps nothing new, and an earlier value goes into the same three-way merge as a baseline's. |
| Ask when history has a gap | Chosen for what is left. The price is that a new edition on a van with such a gap needs `--overwrite`. |

History shows that a value is old, but not that the file is, since people do put values back. So the import is refused, where a
baseline would merge. Lists of edits put values back all the time, so history is read only for a file that repeats stored
rows. That also keeps the search out of a first import and a fleet's day. A replica with no other member skips it.

Dating the file by its newest unchanged row would ask less often. But after one import the file's own edit is that row, and
a second import would undo the rest. So each commit is judged apart.

## Wrong guesses

- That an import could move the export's own baseline on. Two copies of one export, edited apart, then undid each other. The
  import now makes a second baseline, which wins only for a file of the same name.
- That the first test of the size showed anything. The exported version was the first import's, which its commit keeps anyway,
  so a tag cost nothing either. The test now exports a later version, and requires that a tag does cost.
