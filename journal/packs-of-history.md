# Packs of history

**Problem.** Each commit on a depot was a record in both copies of the catalog, and two or more small trees. Every collection visited them all, and a new depot
asked for each by itself, at 1.5 ms of processor time and a file at each end.

## Where the bytes go

| Option | Why, or why not |
|---|---|
| Files of their own, in order of arrival | Depots take commits in different orders, so no peer could mend a file by its bytes. It also needs an index by id, and its own rules for crashes, room, scrubbing and backups |
| One tree of all old commits, by id | Ids sort by height, which is nearly the order of arrival, and the tree is the same on every depot. But damage that no peer can mend would mean writing all of it again |
| **A tree for each range of ids** | The same, and a damaged one is a few megabytes. Collection reads only its inner nodes. The store's own compression, checks, repair and backups apply as they are |

## How a reader gets a commit's trees

About 90 places read a commit and then walk its trees, often through another session.

| Option | Why, or why not |
|---|---|
| Give them lists of edits in place of trees | Every one of them would change, and large commits would need a second path |
| Build the trees in the session's memory | They would die with the session, and a long read would fill that memory and spill to the disk |
| **Give each node a place that names its commit** | The cache holds them while they are wanted, and a miss builds them again. No reader changes |

## A new depot

It asks for ranges of ids, and gets the packed bytes with the ledgers that they name, each as changes to the last. It checks every commit against its id, which a depot has signed
as part of mainline. It does not check the authors' signatures: that alone would take 100 µs a commit, and a depot that wished harm could sign a false mainline.

Larch 0.2 refuses the request, and the clone then goes on as before. An ability in the greeting would have cost every van's every link its bytes.

## What it gained

[Depot costs](#as-history-grows) has a depot with and without packs. With 20 edits to a commit and 63,000 commits, these are the live bytes of each,
found by removing one table at a time and making a backup:

| Part | Bytes |
|---|--:|
| The commit, with a record of its own | 3,900 |
| The commit, packed | 2,280 |
| Either way: stored steps; old ledgers; the index; the order | 300; 190; 130; 80 |

So the aim of 1,000 bytes in all is missed by three times. Twenty old parcels alone take about 1,500 bytes in mainline's own leaves.

A store that Larch 0.2 had written, with 18,800 commits of one edit, had the same ids once its oldest were packed. `larch clone` made a new depot from it in 1.8 s, or 100 µs a commit.
From a depot that ran 0.2, 2,100 such commits took 1.5 s, or 700 µs each.

## Wrong guesses

- **The first step after a clone seemed free.** It read every commit on one thread, to index twins, and took 6.7 s at 100,000 commits. The clone now does that on all cores, and the step takes 0.1 s at 300,000.
- **The first timings of a clone were not the clone's.** The server had just started, and was joining the steps that the benchmark had left. The test program also lacked the allocator that `larch` has.
- **Sizes on the disk hid the gain.** A collection leaves up to a fifth of a store dead, so the benchmark now counts live bytes.
- **Making a commit again is not cheap.** It takes 70 to 260 µs with the system's allocator, and no one function has much of that. A clone does it four times for each commit: to send, to check, and for each of two indexes.
  The next section removed three of those.

## Making each commit once

The source now sends packed bytes as they are. The index of twins reads only headers, the tiers take keys straight from the packed entries, and a clone's tiers start 16 times as large.
The new depot still makes each commit once, to check its id, and does so while it writes the batch before.

The two builds cloned one depot of 103,000 commits side by side, three times, on 4 overloaded cores. The parts are from a profile of the third:

| | Before | After |
|---|--:|--:|
| Mainline and the batches | 13 s | 11 s |
| The first load, of 400,000 keys | 27 s | 32 s |
| Indexing | 9 s | 3 s |
| In all | 55, 40 and 49 s | 52, 39 and 46 s |
| Processor time of both ends | 64, 61 and 60 s | 63, 61 and 62 s |

So only indexing gained clearly, and the whole is within the noise. From 300,000 commits to 3 million, each costs 100 µs. An earlier run under other load gave 150, and the aim is 10.

- **The guess that trees were most of a batch's cost was wrong.** No function has a tenth of it. Each commit is decompressed from a leaf, compressed for the link, decompressed, checked, hashed and compressed into a leaf again.
  Only copying stored leaves as they are could come near 10 µs. The transfer of trees does not do that: it sends entries through the delta codec.
- **The first load is most of a small clone.** It is fetched by comparing it with mainline, which uses the strong codec for every key that has changed since. That follows the data, and not the commits.
  Fetching it whole would be quicker on a LAN, but would store it twice where little has changed, so it was left.

## A key that every van writes

Each commit that settles a conflict has the whole conflict as its old state: 19.7 KB with 2,000 writers. Such a commit is too large to pack. The commits of one round of packing that have equal
trees of old conflicts now share one, which leaves 980 bytes a write and needs no new format. Commits that settle different sets of keys still share nothing.

## Not built

- **Serving before all of history is here.** Any withdrawal or late commit may need a key's oldest writer, and the index of twins needs every header. A merge that lacks one fails
  as a whole step, so commits would have to be put off one by one. That changes what a depot may merge, and needs the crew model first.
  Custody is the harder part. A depot that announces a mainline counts as a copy of all its commits, for other depots' word that two have them and for vans' receipts, and a depot of 0.2 cannot be told otherwise.
  Nor is recent history little: a night's commits rest on the last night's mainline, so merging them needs a whole day's index.
- **Leaving out old values.** They are most of a packed commit. Each is the new value of an earlier commit, but finding it would make one read depend on a chain of others.

## An aged depot, before format 3

### As history grows

```sh
TMPDIR=/dev/shm benches/age 30000 300000 3000000
```

This ages one depot of 400,000 parcels and 2,000 vans, and times its daily work. Each commit edits 4 keys, each step takes 100 commits, and no old mainline is kept.
Where there are two times, they are the median and the worst of three, each on a freshly opened replica. It was one run of 50 minutes, without link-time optimisation, on 4 cores
that were shared with heavy other work, so the times are high and vary widely. A clone's two ends shared those cores. The store was in memory, so a disk would add its reads and syncs.

| Commits | 30,000 | 300,000 | 3,000,000 | Aim |
|---|--:|--:|--:|---|
| A plain step, ms | 8 (10) | 18 (24) | 11 (13) | |
| A step with a put-back, ms | 10 (10) | 27 (43) | 16 (16) | 50 |
| `revert` of one of the first commits, ms | 14 (112) | 22 (169) | 17 (18) | 50 |
| A commit made on the first mainline, by a van that has been away since, ms | 20 (24) | 29 (41) | 11 (71) | 50 |
| The same, by an old copy of a van that has worked since, ms | 12 (14) | 43 (51) | 127 (143) | 50: missed |
| `history KEY`, ms | 2 (2) | 5 (13) | 3 (3) | 50 |
| A key as it stood on the first day, ms | 0.6 (0.7) | 1.8 (2.1) | 1.3 (1.3) | 5 |
| `status`, ms | 6 (6) | 27 (30) | 41 (43) | 100 |
| The figures of `/metrics` and the page: a server's first, ms | 41 | 92 | 180 | 100: missed |
| The same afterwards, ms | 1 (1) | 14 (15) | 111 (122) | 100: missed |
| `gc`, s | 0.5 | 1.1 | 3.9 | No growth: missed |
| `verify`, s | 0.7 | 3.1 | 14 | |
| A first `backup`, s | 0.9 | 5.1 | 19 | |
| `backup --update` after 3,000 more commits | 0.3 s, 21 MB | 0.8 s, 21 MB | 3.6 s, 22 MB | |
| Live bytes for each further commit | | 1,134 | 1,121 | |
| Disk, with the data, MB | 150 | 479 | 3,854 | |
| Files | 688 | 4,765 | 43,194 | |
| A van's clone | 2.2 s, 32 MB | 3.5 s, 44 MB | 15 s, 163 MB | 42 bytes a commit: it takes 44 |
| A depot's clone, s | 24 | 48 | 320 | 10 µs a commit: it takes 100 |
| Peak memory, with both ends of the clones, MiB | 677 | 1,190 | 1,720 | |

Three more sizes miss their aims:

| What is kept | Bytes | Aim | From |
|---|--:|--:|---|
| On a depot, for a commit of 20 edits | 3,000 | 1,000 | `LARCH_EDITS=20`, at 63,000 commits |
| On a van, for its own commit of one edit | 1,670 | 1,000 | `benches/age 500` |
| For a write to a key that all 2,000 vans overwrite | 19,700 at first, and 980 once the commit is old enough to pack | 500 | Any run, over 10,000 writes |

#### Ten years

A fleet of 800 vans that sync only at night makes about 3 million commits in ten years, as in the last column, though far larger ones.
A fleet that is linked all day and makes a million a day reaches 3.65 billion. Straight lines through the last two columns then give these, which no run has tested:

| A depot's history | Its files | `gc` | `verify` | A new depot | A van's ledger |
|--:|--:|--:|--:|--:|--:|
| 4.1 TB | 52 million | 1 hour | 4 hours | 4 days | 160 GB |

Steps, `revert`, `history` and reads by date show no growth. `status` would take tens of seconds.
