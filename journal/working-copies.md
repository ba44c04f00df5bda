# Working copies

**The problem.** Editing a district in a GIS program took five steps, two of them through ogr2ogr. A split was refused, since its children carried the parent's stamp.
So was fixing one's own typo, since an import cannot tell a second edit from a second clerk's copy. Both come of a file that Larch cannot write to after the import.

## Where the base lives

| Option | Result |
|---|---|
| Stamps, and the replica's memory of exports | It is what import does. The base can expire, and another replica may not find it |
| The replica keeps the checked-out version | A forgotten file holds disk for ever, and the file works on one replica only |
| Triggers copy a row when it is first touched | No extra room, but geopandas drops the table with its triggers, and then nothing is left to compare with |
| **The file holds each record's stored bytes** | Chosen. The file is about twice as large, and needs nothing from the replica |

Triggers list the touched rows. SQLite's `schema_version` shows whether they can have missed any: after any change of a table or a trigger, every row is compared
and the layer is built again. That one path also serves new fields, wider types and renamed layers.

To bring the file up to date, Larch diffs the version that it last showed, which it finds as a watch does. If that has expired it compares every base, which costs only time.

## Rows that are older than the file

The first design had one base for each key. But a notebook reads the layer once, and writes it many times. After a check-in had brought in another crew's edit,
the next write would have taken that edit back, and deleted any feature that had arrived, with no conflict.

So each row names its base in `larch_row`, and a refresh keeps the bases that it replaces. The oldest base that any row names says which generation the writer saw,
and only a feature of that generation can be deleted. A refresh that only adds features would leave no row looking old, so each one also renews the first and the last row.
A saved edit is written into the row's old base too, so the same old row is no edit the second time.

## A kill between the save and the refresh

| Option | Result |
|---|---|
| Rely on the three-way merge | A plain repeat is harmless. But a crew that then takes its edit back has made no edit, and one that changes it conflicts with itself |
| The replica remembers what each file saved | A copy of the file, which never had the edit, seems to take it back |
| **The file notes its intent under a random token, which the save stores** | Chosen. It costs one more commit of the file |

A copy of the file never hears of the intent, and nor does an HTTP client whose answer is lost. At first such a file saved its edits again, over any correction.
So a check-in is also recorded as an import of that file, and a repeat that the branch lacks joins a conflict. Digests that stayed on the replica came first, and failed
for a copy that was checked in elsewhere. The notice in a commit names up to 64 keys, and stands for all past that.

## What real programs taught

- geopandas names the layer after the file unless it is told otherwise, so the checkout does too.
- Shapely refuses a whole file for one open ring, and real parcels have them. The file shows such rings closed, and the stored ones stay until somebody moves them.
- pandas holds a column of whole numbers or truths as doubles once it has a null. So cells are compared by what they mean, and numbers past 2^53 are shown as text.
- A script that filters the table and writes it back has deleted the rest. Nothing tells that from a wish, so deleting over half needs `--force`.

## Speed

All cores make rows, and one inserts them. The spatial index is packed from the bottom up, and written straight into SQLite's tables. Neither was timed by itself.

On a heavily loaded Xeon, checking out a million features was 3.8, 1.6 and 2.7 times as fast as ogr2ogr copying them from a GeoPackage, and 3.5 to 9 times as fast as
from GeoJSON. The aim was twice. Checking in 100 edits took 0.27 to 0.35 s there, against an aim of 0.2 s, and 0.10 to 0.14 s on a quiet machine.
Between the two, SQLite's cache grew from 2 to 64 MiB, since a trace showed it overflowing five times with two syncs each. That was not timed by itself, and the load may explain most of the gain.

[On four shared cores](figures-of-earlier-builds.md#working-copies) the aim was missed. With 100,000 features at a load of 45, a checkout was 1.7 to 1.9 times as fast as ogr2ogr.

A check-in with no triggers took about three times as long as a checkout, since one core compared every row and built the layer again. Both now go in batches on all cores.
The gain is small where it could be measured, and it has not been timed on idle cores. The two builds ran in turn, on four shared cores:

| Features, and load | One core: seconds | Batches: seconds | Processor seconds, before and after |
|---|---|---|---|
| A million, up to 270 | 26.4, 31.0, 30.1 | 29.4, 29.1, 24.6 | 26; 33 |
| 100,000, about 45 | 2.78, 2.28, 2.23 | 2.08, 2.14, 2.23 | 2.3; 3.3 |

A third of its time goes on making each geometry's blob, which it does twice. Keeping the blobs of unedited rows would save half of that.
