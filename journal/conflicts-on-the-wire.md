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

## Bases and commits

Format 2 adds a base value to each conflict, and a commit to each side. Three things keep that cheap:

- A commit's id is noise, so a side's commits go as places in the step's ledger, which arrives first. That replaces the authors too.
- When the two writes fall in different steps, the van has lost the base and must be sent it. The losing side is then a
  patch against the base, which is one edit away, where the key's value is two.
- A base over 4 KiB would have been a third whole value. The van now copies any long value that is the key's own before
  or after the step, so it is sent at most the two that it was sent before, and one if both writes are in the step.

Twenty vans each changed two fields in 1,000 of 100,000 JSON records of 110 bytes. The figures are the bytes of the bundle
that takes another van over those commits, one run each. With two steps, that van already had the first ten commits.

| Case | 0.1 | Places only (the parent of 8274058) | All three (8274058) |
|---|--:|--:|--:|
| One step, no conflicts | 66,336 | | 66,601 |
| One step, 100 conflicts | 66,726 | | 66,977 |
| One step, 5,000 conflicts | 73,730 | 73,956 | 73,826 |
| Two steps, no conflicts | 34,344 | | 34,604 |
| Two steps, 5,000 conflicts | 49,234 | 60,589 | 59,265 |

An edit costs what it did: the bundle is about 260 bytes larger, for ten commits as for twenty. A conflict within one step costs what it did. Across
two it adds 4.9 bytes to an edit's 3.4, where it added 3.0. Patching against the base was expected to win back half of that, and won
a ninth. It stays because it should also serve each later side of a hot key, which was not measured. The rest is the base
itself, which a codec with two references could piece together from the sides.

### Random values

A dense night of random values took 4% more bytes than with 0.1, and for a while we took that for a bug. It is the base again. A random value is no patch
away from another, so the base costs its whole length. Two vans each rewrote the same 1,000 values of 170 bytes, and a third synced after each. Its second sync
received 172,052 bytes with 0.1, and 342,618 at 6e6a1b9.

So a conflict across two steps costs one more edit, whatever an edit costs. That day touched 13% of the keys. At the 0.4% of a real day, one edit in 500 makes a conflict,
so the base adds 0.2% at most. We left it. The van held that value an hour before, but to refer to it, every step would need a second base that each van must keep.

## What it does not help

- A side over 4 KiB that the van does not have still travels whole.
- A step with a handful of tiny conflicts is larger, since two models start cold: 391 bytes against 341 in the stored test fleet.
