# Thinning old steps

**Problem.** At 3 million commits a depot had 43,194 files, `gc` took 3.9 s and `/metrics` 111 ms. All three followed the number of steps.
The first guess was that the files were all deltas. Only 30,000 were. The rest were segments in which a few nodes had outlived everything written with them.
So a step left three things: a delta, a ledger of 19 KB, and about half a segment.

## Deltas

| Option | Why, or why not |
|---|---|
| Drop the steps that a joined one covers | A van may have stopped at any mainline. Making its mainline again costs 6 KB for each edit since, and is refused beyond 16,384 commits |
| Keep only the steps that members were last seen at | A depot does not see other depots' vans, nor a van's old backup |
| Put old deltas in a tree of the store | Every backup would carry them, and they are useless there without the recent ones |
| Let the shelf find a parcel in a larger file | It needs an index by hash that several processes share, on the path of every night's pieces |
| **A volume that is itself a parcel, and a copy taken out when a van is told the way** | The shelf's checks and durability apply as they are, and nothing on a link changes |

A volume takes only the steps that both start and end in it, so the number of commits says which volume to open. Only a van's own mainline has to be searched for, and only if recent steps do not serve.
A file is removed as soon as it is bound. A van that was about to fetch it finds no peer with it, and asks the way again.

Two kinds are dropped. A serving depot stores each edit again at every level of joining, which `benches/age` does not show, so small joined steps go after `change-days`.
And a route that is longer than the data itself is worse than comparing trees.

## Ledgers

Every packed commit names one, and merging asks of it "had this writer seen that one?".

| Option | Why, or why not |
|---|---|
| Make it again from the order of arrival | Other depots' ledgers, and those from before a clone, are in no order here |
| A recipe against the current ledger | Every late commit would change the ranks in all later recipes |
| Additions to an earlier ledger | The entries would be stored a second time |
| **A rank at which to cut off a later ledger, and a bit for each commit to leave out** | 210 bytes. Cutting a tree costs the same at any distance, so one whole ledger serves 16,384 commits |

One key is read from the later ledger and the bits, with no tree made. The later ledger is always one that a commit names, so any depot can give it back.
Commits that land far behind the newest, as those of vans that follow twice an hour do, each change a leaf of their own. Then a whole ledger stays for about every 64 such commits. That case was not measured.

## Segments

| Option | Why, or why not |
|---|---|
| Write lasting nodes again, together | The ledger, the order, the catalog and the contents would each need it, and any old record pins the old places |
| **Many segments in one file** | No place changes, and it serves vans and backups too |

The first version had one file for a range of numbers. A test that removed that file lost both copies of the catalog, so logs and other segments now have a file each.

## Collection

With those three, a collection that frees nothing still grew with the commits, spread over the packs' inner nodes and their segments' footers.

| Option | Why, or why not |
|---|---|
| Collect only segments above some number | Old garbage waits for a full collection, so `gc` would no longer free what a user has just deleted |
| A list of places in each pack's record | A mend can move a child, and backups would carry the stale list |
| **Keep the marks of packs and old ledgers, and start from them** | Marks stay true, since children never change. A mend forgets them first, and backups leave them out |

They are made afresh whenever they have grown by an eighth, which bounds both the garbage among them and the average cost of a commit.
The order, the index of writers and four small records for each step are still visited every time.

## What each gained

One store that 0.3 had aged to 303,000 commits was served for 25 s and collected, by the two programs, on three shared cores:

| | 0.3 | After |
|---|--:|--:|
| Steps with a file and a record of their own (volumes) | 3,060 | 512 |
| Other files, about (groups) | 1,350 | 150 |
| Nodes of old ledgers (abridging) | 63.7 MB | 6.2 MB, of which 5.9 are of commits not yet packed |
| Disk | 487 MB | 393 MB |

At 3 million commits, 0.3 had 43,194 files, 1,121 bytes a commit, a `gc` of 3.9 s and an update of 3.6 s, under heavier load.
Remembered marks took the growth of a collection from 53 ms for each million commits to 30. The rest is spread over the order, the index and the catalog.

Two sizes came out larger than in 0.3, and neither was explained: a van's own commit, at 2,000 bytes against 1,670, and an old write to a hot key, at 1,050 against 980.
Through the command line, 600 commits of a van's own took 1,330 bytes each against 1,250, with the same large tables.

## Where a commit's bytes are

These are stored bytes, counted by walking each table's trees, for commits of 4 and of 20 parcels.

| Part | 4 edits | 20 edits | Could it shrink? |
|---|--:|--:|---|
| The pack | 635 | 2,190 | Id and signature take 96. An old parcel takes 77 even in mainline's own leaves, so 20 take 1,540 |
| Its step | 85 | 280 | It now goes once it is too far back |
| The order | 81 | 79 | To about 25, with short ids |
| The ledger | 48 | 47 | The hash alone takes 32 |
| The index | 33 | 61 | |
| Old ledgers and records | 10, from 220 | 10 | |

So 1,000 bytes for 20 edits cannot be reached while a commit keeps its old values, and the rest of the table alone is over 1,100. Leaving them out would make one read a chain of others,
and a pack could no longer be copied by itself. It was not built.

On a van, its own small commit is nearly all record: 500 bytes of hashes, signature and certificate, in both copies of the catalog. So is an old write to a hot key, whose conflict is too large to pack.
Both need packs that a commit can leave, or that can name a stored tree. Neither was built.

The ager's commits have no `life`, which is 4 random bytes in a real one. So a real fleet's ledger takes a few more bytes for each commit than the benchmark says.

## Taken up again, as format 3

All of the above was built once, in commit 55e04429, and not released. Its figures are of that build. These parts changed when it was taken up again.

| Then | Now | Why |
|---|---|---|
| Every route and report listed all volumes | They are kept newest first, each with the sum of the bytes before it, and are found by one seek | A step every 3 s makes 50,000 volumes in ten years |
| A mainline that no recent step starts at was sought in every volume | Only back to the van's own count of commits | After a failover most vans are on another depot's chain, and each would have opened every volume |
| Steps were bound by a collection | A server also binds every 512 mainlines | Six hours between collections left 16,000 files |
| A collection read every record of the catalog | It leaps over *lasting* tables, and reads their difference from the remembered catalog | Each mainline leaves four small records for good, and a busy depot makes several mainlines a second |
| A mark in a record kept 0.3 out | `head` says format 3, from the upgrade on | The catalog itself may lie in a group. An earlier program would have taken that for damage, and tried to mend it |
| `larch gc` on a large van left as much garbage as the server does | Only unasked collections do | Somebody who runs `gc` wants the room |

An earlier backup that is only read keeps format 2, so the release that made it can still restore it. For the same reason a backup gets no groups until an update has raised its format.

The folder of deltas was not fanned out. With volumes it holds about 1,500 recent files, and otherwise only files of 1 MiB or more, which is a bound like that of `segments`.

`backup --update` listed every commit of both stores, to find any that only the backup has. It now skips the packs whose roots are equal.
