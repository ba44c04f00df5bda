# What the fixes cost in time

Release builds of e7d3cb9 and f844c2a took turns on an otherwise idle machine with 32 AMD EPYC cores, three times each. The table gives every run.
The data is a CSV of a million rows with four short fields, on a depot. The edited export has one row in a hundred changed.

| | e7d3cb9 | f844c2a |
|---|---|---|
| First `import`, ms | 589, 555, 584 | 566, 571, 608 |
| `export`, ms | 307, 300, 235 | 457, 449, 440 |
| The exported file, MB | 30.9 | 64.9 |
| `import` of the edited export, ms | 2,520, 2,430, 2,159 | 2,759, 2,677, 2,604 |
| 200 runs of `larch put`, ms | 1,638, 1,842, 1,390 | **3,400, 3,290, 3,060** |
| `gc`, ms | 166, 168, 159 | 157, 140, 139 |
| `verify`, ms | 51, 56, 59 | 56, 56, 52 |
| `backup`, ms | 242, 203, 223 | 226, 249, 209 |
| `larch-fleet`'s default night: the median van's KB, up and down | 9 and 67 | 9 and 67 |
| The same: the median van's processor time, s | 0.34, 0.34, 0.33 | 0.35, 0.32, 0.32 |
| The same: the depot's, s | 0.90, 0.93, 0.88 | 0.95, 0.89, 0.82 |

Stamps account for the larger export. Each run of the program takes about 8 ms longer. The likely cause is that opening a replica now starts its
threads at once, as the fix of A36 needs; that was not measured apart.

## The second sync

a26c1a89 also syncs twice for each save (D32). It took turns with e7d3cb9 in the same way, on ext4.

| | e7d3cb9 | a26c1a89 |
|---|---|---|
| 5,000 saves by one HTTP client, ms | 2,665, 3,018, 2,920 | **3,498, 3,972, 4,295** |
| 200 runs of `larch put`, ms | 1,141, 1,071, 1,491 | **2,746, 2,768, 2,644** |

## The release

c1b1b17 took turns with e7d3cb9 in the same way, on a CSV of a million rows.

| | e7d3cb9 | c1b1b17 |
|---|---|---|
| First `import`, ms | 507, 511, 505 | 549, 566, 563 |
| `export`, ms | 238, 246, 247 | **375, 387, 400** |
| `import` of the edited export, ms | 2,170, 2,163, 2,257 | 2,603, 2,520, 2,665 |
| 200 runs of `larch put`, ms | 1,609, 1,853, 1,748 | **3,324, 3,351, 3,389** |
| `gc`, ms | 171, 153, 157 | 145, 146, 144 |
| `verify`, ms | 53, 57, 57 | 54, 61, 53 |
| `backup`, ms | 148, 151, 162 | 162, 164, 150 |
| The store afterwards, kB | 28,908, 28,912, 28,912 | 28,888, 28,828, 28,824 |
