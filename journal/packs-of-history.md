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

[Depot costs](../docs/evidence/depot-costs.md#as-history-grows) has a depot with and without packs. With 20 edits to a commit and 63,000 commits, these are the live bytes of each,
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

- **Serving before all of history is here.** That came [later](serving-before-history.md).
- **Leaving out old values.** They are most of a packed commit. Each is the new value of an earlier commit, but finding it would make one read depend on a chain of others.
