# How conflicts travel

## The problem

Nights with many conflicts had wire ratios of 0.115 and more, against 0.100 without. A step was one delta for each of
mainline's trees, so a new conflict was an insert into the tree of conflicts: both values whole, in a binary entry that the
codec's text model could not read. That took about 100 bytes, where an edit takes 15.5.

A second cost showed on the second night of a clustered fleet. A commit holds the old state of each key that it changes, so
a crew that edited a conflicted key uploaded all of its sides. On a key that every crew writes, that grows with the fleet.

## Options

Only the last was built. The reasons against the others are from reading the formats.

| Option | Why not |
|---|---|
| Store sides as byte patches against the provisional value | The patching algorithm would become part of mainline's id. Every read of a conflict would need the contents, and a new provisional value would rewrite every side |
| A section for each key's first side, second side and so on, against the contents | A hot key has hundreds of sides, and each section's model starts cold |
| Sides as inserts at made-up keys beside the real one | Keys can be 1 KiB already, and made-up keys can collide with real ones |
| **An outline that names sides, and patches for the rest** | |

## The choice

The stored form stays as it is. For each changed entry the sender lists its sides as: kept from the old entry, the key's value
before the step, its value after, absent, or sent. The sent sides are numbered, and go through the ordinary codec against a
tree in memory that holds each one's reference value under its number. So the text model sees what it sees in any update.
Outlines are JSON for the same reason: the model learns their shape, and a key with its outline takes about 3 bytes.

A block holds both parts for up to 16,384 keys. That keeps blocks independent, so a van still applies a step as it downloads.

In a commit, an entry that the base has too is sent as its deletion from the base's tree. The codec spends only a rank on
that, and hands the receiver the old value.

## Figures

Bytes of a step, on 10 million keys, with 30 commits of 10,000 edits merged after 10 others. Commits are ordered by their
ids, which differ between runs, so the counts of conflicts differ by about 1%.

| Workload | New conflicts | Contents | Conflicts, before | Conflicts, after |
|---|--:|--:|--:|--:|
| scattered | 6,300 | 4,580,000 | 616,579 | 97,335 |
| clustered | 28,000 | 4,200,000 | 2,815,771 | 471,316 |

A conflict now costs about what its losing edit would have. Wire ratios, one run each, of
`larch-fleet --vans 12 --keys 2000000 --edits 5000 --nights 2 --workload clustered --rate 20`, at 6114644 and after this change:

| Night | Open conflicts | Before | After | Upload, before | Upload, after |
|---|--:|--:|--:|--:|--:|
| 1 | 3,168 | 0.126 | 0.097 | 0.095 | 0.093 |
| 2 | 5,805 | 0.129 | 0.095 | 0.117 | 0.091 |

## What it does not help

- Sides over 4 KiB live in a tree of their own, under hashes, and still travel whole.
- When the two writes fall in different steps, the van no longer has the value that both started from. The later one is a
  patch against the earlier, which also has to undo that one's edit.
- A step with a handful of tiny conflicts is larger, since two models start cold: 391 bytes against 341 in the stored test fleet.
