# Joining small steps

**The problem.** All our nights were of serving vans, which arrive together and get a dozen steps. We then timed the other way to use
Larch, in which each van runs `larch sync` in turn. Each sync makes a step, so the last van met 63 of them. It took 23 bytes an edit
where one step takes 17, and spent its time on signatures and syncs of the disk. A day's trickle of commits leaves the same kind of chain.

| Option | Cost |
|---|---|
| Leave the chain | As above |
| A direct step for each van that asks | Each van starts somewhere else, so the depot encodes the day once for each |
| Join runs when a van asks | That van waits for it, and 800 vans that ask in the same second all do |
| Join whatever runs are of like size | A run's ends depend on where its first van started, so runs are not shared |
| **Join runs that end at multiples of 4, 16, 64 commits, when links are quiet** | Each small edit is encoded up to four more times, and stored as often |

Only the first and last were built. Counting in commits makes every depot join the same runs, and a van that starts anywhere is on shared
steps after at most three at each level.

`benches/scripts/sync_in_turn.sh`, one van at a time, one run each on a busy machine, so only the bytes are firm. Before is 2d33c1c with the changes to
reads that followed it, and after is a23024d. [Another entry](three-long-links.md#nights-on-one-machine) has later figures.

| Vans × edits | Bytes a van, down: before | After | Up: before | After | Both rounds, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| 64 × 60 | 89,405 | 72,130 | 22,307 | 6,785 | 71 | 29 |
| 24 × 1,000 | 423,712 | 409,283 | 26,123 | 22,293 | 39 | 28 |

## What went wrong

We first joined any run whose steps averaged under 50,000 edits. A joined step replaces the first of its run, so a van that had been cut off in a
large step came back, was offered another parcel, and threw its download away. The check of promises caught it as faults that cost 1.7 times the bytes.
The van could have asked to resume its own step, but that needs the depot still to have it, and a way to give up. Joining only steps of
about one block bounds the loss at a block, and a larger step had little to gain.

Since [routes are chosen by their bytes](one-route-to-mainline.md), a joined step replaces nothing, and a van says what it has already downloaded.
Large steps are still not joined, because they have little to gain.

## Sparse steps

That was judged by bytes alone. At 2 billion keys, 800 vans that arrive one by one leave 800 steps, and joining stopped at 200 steps of 40,000 edits. Each of those rewrites
nearly a parent and most of a grandparent for each edit. So steps are now also joined while they have fewer edits than the store has parents.

| The last van's day | Steps | Inner nodes for each edit |
|---|--:|--:|
| Joined up to a block | 200 | 1.60 |
| **And while they are sparse** | 5 | 0.50 |
| One direct step, which no neighbour shares | 1 | 0.18 |

The steps are counted by the test in `sync/depot/shortcuts.rs`. The nodes are worked out for 1.4 million parents and 35,000 grandparents, and not measured.
The depot encodes such a day three more times, while its links are quiet, and stores it as often.

**Joining alone would have hurt on thin links.** A late van's neighbours took the small steps, so they have no piece of the joined ones, which would all come down its one link to the depot.
So a van that stays linked now [waits for the joined steps](../docs/design/sync.md#a-van-that-stays-linked) too. That also spares its disk. By the same sums, with 1.7 KB for a leaf and 2.9 KB for
an inner node, it writes 7.4 KB an edit in 800 steps, about 3.6 KB when it waits, and 2.2 KB in one pass. The price is a mainline that lags by up to half an hour while crews keep coming.
We first meant to have the depot hold back its word of new heads, which would work for vans of 0.2. But each arriving neighbour would tell them anyway.

We looked again at letting a van apply several steps in one pass, and did not build it:
a small step is one block over all keys, coded by ranks in the step before, so the van would have to build each of those trees anyway.
