# Filling three links at the start

## The problem

In a night of 800 vans on 0.4.0, the bytes needed 187 s. Once its first step existed, a van at 600 ms with 1% loss lost about 15 s more. Each cell is how full the links of those 266 vans were, in %.

| From the links' opening | 18 s | 22 s | 26 s | 30 to 50 s | 50 to 60 s | 70 to 190 s | The last 6 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Full | 15 | 47 | 78 | 91 | 94 | 98 | 49 |

Some vans also ran on one link for 10 to 70 s, having concluded that they had one radio.

Figures below are simulated unless they say otherwise (`parcel_nights`, as in [parcels and the swarm](parcels-and-the-swarm.md)).

## The wrong guess: that the test for one radio slows the start

We had blamed the start on the measure of the depot's link alone. So we switched the test off, to find the most that any change to it could gain.
Eight vans fetch 20 MB, which needs 26.8 s. These are the mean van's seconds.

| The test | 50 ms | 600 ms | 600 ms, 1% loss |
|---|--:|--:|--:|
| 0.4.0: measure the depot, then try the vans | 28.9 | 32.9 | 34.6 |
| None | 28.9 | 32.8 | 34.3 |
| Start all links at once, and later pause the vans to see whether the depot speeds up | 28.8 | 33.5 | 35.5 |
| **A head start for the depot, and a pause only in doubt** | 28.9 | 32.8 | 34.5 |

The measure costs little, because a neighbour has nothing to give for its first four round trips. A pause costs every van two idle links for three or four round trips, which is more.

## What did slow it: neighbours with too little to give

Shares are chosen by salts, with no talk beyond the nearest neighbours. So 40% of the left neighbour's share is also the right neighbour's, and two pieces in 15 must come over two hops.
While all vans go through the pieces in order, a neighbour has barely enough for its link. Each lost packet on the way then leaves that link idle, until the idle time has built up a backlog. That is the long stretch at 91%.

Now a van takes its share in the order of its own scores for the first 10 MB. Neighbours then seldom choose the same pieces, and the backlog builds while the links are full.

Nine vans fetch 60 MB, which needs 80.4 s. Each cell is the mean van's seconds until it has the last piece, and until it would have applied all, at 1.2 MB/s in order.

| Design | 200 ms, 0.5% loss | 600 ms, 1% loss |
|---|---|---|
| In order | 84.0, 85.5 | 88.9, 91.9 |
| A horizon of at least 320 pieces, where the least was 96 | 84.0, 85.4 | 88.9, 91.6 |
| That, and its own order for 60 pieces from the depot | 82.6, 83.8 | 86.5, 89.4 |
| **For 120** | 82.2, 83.4 | 86.2, 89.1 |
| For the whole download | 81.9, 83.5 | 85.9, 89.9 |
| A mild preference for high scores, throughout | 82.2, 83.8 | 88.1, 91.0 |
| For 120, and asking a neighbour first for what only it has | 82.1, 89.5 | 86.0, 94.2 |

The stock also helps when a van drops out. After a cut of 30 s its neighbours lose 11 s, where they lost 17, and the next two lose 2 s, where they lost 5.

These changed the mean by 0.3 s or less: telling neighbours of each piece at once, windows of three or five round trips, a first window of eight pieces, other orders among neighbours' shares, and other caps on the last windows.
A horizon that shrinks to 96 pieces at the end cost far vans 5 s. The horizon no longer depends on the window.

## Why vans wrongly chose one link

The old test kept an account, in which any shortfall of the depot was charged to the vans. So a busy depot, or a change of depot, could condemn good neighbours.
It also counted the depot's bytes as packets times the segment size, and the vans' as they were. Behind the runner's relays that read 310 to 325 KB/s on links of 239.

**The new rule is that vans are left out only while the depot alone keeps up with what all links had carried.** A depot that stalls can then never be the reason.
Both sides are counted in bytes of pieces, and every rate allows for the bytes that wait behind a lost packet.

- All links together may carry over 2.1 times the best that the depot showed with its head start. No pause is needed then, which is the usual case with two neighbours.
- A verdict falls if the depot later carries a third more than all links did in the trial, since one radio cannot. That covers a van that was short of processor.

| One radio: the worst van's upload, over its download | 0.4.0 | Now |
|---|--:|--:|
| 40 MB at 50 ms | 0.026 | 0.028 |
| 40 MB at 600 ms, two seeds | 0.041 to 0.044 | 0.035 to 0.036 |
| 20 MB at 200 ms with 0.5% loss, three seeds | 0.040 to 0.043 | 0.061 to 0.063 |
| 20 MB at 600 ms with 1% loss, eight seeds | 0.08 to 0.20 | 0.08 to 0.12 |

### The kernel's TCP broke the first version

It took rates over three round trips, and at least half a second, and passed every simulated night. With real processes on a busy machine, half a second read up to 444 KB/s on a radio of 239.
BBR was also slow to take back the room that the vans had left. So at 50 ms all four vans on one radio kept their neighbours.

A measure now lasts at least 1.8 s. A depot that has once carried 0.8 of the whole need only keep up 0.6.
We tried letting that earlier best settle the matter. One inflated reading then seems to have kept a van on three links from its neighbours for 16 s.

These are the MB that each van uploaded, of which 3.4 are its own commit, in single runs
(`larch-fleet --kernel-links --one-radio --van-links 2 --queue 100 --vans 4 --workload opaque --keys 200000 --edits 20000 --paths PATH`).

| Path | Before | First version | Now |
|---|---|---|---|
| 50 ms | 5.0 to 6.0 | 11.0 to 13.2 | 4.5 to 5.7 |
| 600 ms, 1% loss | 5.9 to 7.7 | 7.0 to 9.5 | 6.8 to 8.7 |

## Real processes

Twelve vans fetch 24 MB from two depots, on a busy machine, in one run of each build. The newer has the first version of the test, and other changes to the depots.
Each cell is the seconds that the four vans lost from their first piece on, beyond what their bytes need
(`larch-fleet --vans 12 --depots 2 --van-links 2 --queue 100 --congestion steady --paths 50,200:0.5,600:1 --workload opaque --keys 600000 --edits 12000`).

| Build | 50 ms | 200 ms, 0.5% loss | 600 ms, 1% loss |
|---|---|---|---|
| Before | 1.4 to 7.2 | 3.8 to 10.6 | 7.9 to 11.1 |
| Now | 1.4 to 5.7 | 2.3 to 6.3 | 5.3 to 7.3 |

The highest in the first two columns are the vans with a neighbour at 600 ms.

## What still stands in the way

- **A far van loses about 4 s to two slow starts in a row,** even with no loss and no test. A piece must come from a depot before a link between vans can begin. Warming those links with padding would save about a second, and cost every radio.
- **It needs about 2 s to open its links,** and its last piece may wait a round trip or two for a lost packet. So a night within 9 s of its bytes leaves the depots about a second for their first step.
- **A neighbour on another chain of steps is no source.** After a split the two sides lack different commits, so the vans at the border have two links for those steps, whatever the route.
  A van whose neighbours both took another chain has one link. It could change to their steps, which is not built.
- **The bytes over one direct delta are not the swarm's.** It fetches 1.004 times the steps' bytes. We did not trace the rest of the 1.06.
