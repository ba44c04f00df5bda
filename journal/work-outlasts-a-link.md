# Work outlasts a link

Links that drop are the fleet's usual case, and every test of them had one depot. With four, an upload over a link that was cut every 200 KB took 4.0 times its bytes, and a download of 9 s did not end in 330.
Patience, progress and the choice of a depot all began again with each link. The rules are in [failover](../docs/design/failover.md#links-that-drop) and [links](../docs/design/links.md#who-is-offered-a-commit).

## Where to dial after a link has ended

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| The next depot, as before | Its pieces and its direct step stay behind |
| Always the same depot | A path that stalls after each greeting holds the van for ever |
| The same depot if that link moved work | One link that is cut before its first piece loses the lot. So does a depot that needs longer to make a step than a link lasts |
| **The same depot once work has moved there, until a patience that outlasts links runs out** | |

A depot that closes a link on purpose is still left at once, so a link now says whether its path failed.

A radio that drops sends no reset. That link goes silent, and the trial of another depot then began the upload again. The member now dials its own depot beside the next, and its own has a quarter of a second's precedence. That is all that a depot which is really lost costs.
After an outage of the radio, dials are repeated out of step, and another depot could answer up to 2 s sooner. So if nobody has answered for 2 s, the member waits that long for its own.

The first version also went back when nothing was owed. Every morning's end is a cut, so a member that had once failed over would never have returned to its preferred depot.

## Paths that crawl

Going back for as long as work moves held a member on a path that moved 1 KB for each link. Only the last option was built.

| Option | Why not |
|---|---|
| Count only stored bytes | They are stored |
| Leave after a few breaks | If the member's own radio is at fault, an upload begins again at each depot |
| A least rate | Whatever it is, a path just above it crawls for ever |
| **Each break counts, by how little its link carried. A few bring a trial of one link, and each trial doubles the count for the next** | |

A cut counts in full up to 16 KB, and a silence, which takes longer to notice, up to 64 KB. So a path that is cut every 200 KB is borne for 38 links, and a day's upload ends before that.

The amount of an upload was first taken from the number of new requests. A depot asks far ahead, so that was too low, and a trial wasted 170 KB of a 1 MB upload. It is now the bytes sent, on a link that has shown some progress.

If each of three paths goes silent after 60 KB, an upload of 600 KB took 1.49 MB, in equal shares. It now takes about 1.2 MB, since the first two links to each depot cannot show that they got anywhere.

## What counts as an upload's progress

| Option | Why not |
|---|---|
| Bytes sent | A stalled link swallows a window of them each time |
| Bytes that TCP has acknowledged | A proxy, or a frozen peer's kernel, acknowledges too |
| The depot reports what it has stored | More bytes on every night |
| **The depot asks for something that it has not asked for before** | |

It asks for further pieces only as earlier ones arrive. The first version counted any new request, and so each link's first window too. That renewed the deadline twice at each depot, and a van with a stalling link took 59 to 89 s to deliver through its neighbour.
A request now counts only after a piece has been sent, or as the new start of a later link.

## Offers

| Option | Why not |
|---|---|
| Several short messages | Offers have precedence over commits, and the buffers of a far link hold 150 KB, so all would still go first |
| A window that taken commits open | Commits that are refused would close it for good |
| **The receiver asks for each page** | |

A request also gets the usual deadline, so a sender that hangs between two pages ends a `sync`. A `sync` waits for the last page, and so still merges everything in one round.

## Addresses

Two proposals were left out. One was to dial a depot's own address even when a `--peer` leads to that depot. The other was to let learned depots stand in for a `--peer` that has never answered.
Both would take a van round the proxy, tunnel or neighbour that its operator chose, whenever that is down for a moment.

## Results

These are real processes on a busy machine, with links of 2 Mbit/s. No rule was switched off by itself, but each of the first four rows depends on one.

| Case | Rule | 0.4.0 | Now |
|---|---|--:|--:|
| An upload, cut every 200 KB, with four depots: bytes over those of an uncut one | Going back | 4.0 | 1.05 to 1.06 |
| A download, likewise. With one depot it took 11, 9 and 9 s | Going back | Over 330 s | 16, 9 and 9 s |
| 7,000 small commits, cut every 200 KB | Pages | None in 61 links | All in 13 links |
| Delivery through a neighbour, while each link to the depot stalls | The wait passes on | Over 130 s | 44 s |
| The worst of four vans on four depots, with links cut about every 4 s | All | 38.7, 36.5 and 38.6 s | 15.0, 19.3 and 16.8 s |

The last row alternated with the build just before this work, and not with 0.4.0:

```sh
larch-fleet --vans 4 --depots 4 --van-links 0 --workload opaque --keys 40000 --edits 3000 --round-trip 100 --cut-every 4 --cut-for 1
```

In simulated time, a member whose first three depots go silent is with the fourth within 7 s if it was waiting, and within 12 s if it was idle. For that an idle device now pings about ten times a minute, for two minutes after any news.

## What still stands in the way

- The 7,000 commits took 2.5 MB, or 365 bytes each. We did not trace it, but a cut loses the offers and the runs that are under way.
- A wait's question still lists every unmerged commit. It waits until they have been taken, so it grows only with work that is held.
- Depots offer each other their whole inboxes in one message.
- A device whose links to depots stall does not turn to a van.

## A rush of members

The logs of 0.4.0's whole fleet, for one host in six, showed three things that had nothing to do with slow depots.

| Seen | Cause | Change |
|---|---|---|
| With no fault, depots hung up 1,048 times on 3,125 devices, mostly in the first 10 s. With three depots lost, about 15% of devices had no link at any moment | A limit of 20,000 open files gave links 4,976. As many again were kept for an HTTP server that was not running | Links may have all that an HTTP server has not taken |
| Each depot saw 5,000 handshakes given up, for 2,600 links | A member dialled a further depot each second while the first was only slow | Devices wait 2 s each time. After three dials the wait doubles, and the others are dropped when a greeting begins |
| After the loss, the five depots had 49, 15, 30, 25 and 6 of 125 vans | Addresses in `--peer` that had never answered kept their order, in case one was a van | They are shuffled too. A van that answers there only stands in, while the member goes on dialling |

These changes were not measured apart, or at that size.
