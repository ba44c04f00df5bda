# Slow depots, and the end of a split

On separate machines, a paused leader and a slow disk took a night from 25 s to 101 s, and a split cost 21 to 36 s beyond its end.
Everything went by one signal, 15 s of silence, and a slow depot is not silent. The rules are in [docs/design/failover.md](../docs/design/failover.md).

## Three things held the fleet to a slow depot

We expected one: its vans stay. The other two would have undone a failover.

- Other depots wait for the leader for as long as its mainline moves at all.
- A commit that is being fetched from a slow depot is claimed, so the van that made it is not asked, even once it has come over.

## Slow, or busy?

A waiting van cannot tell. We weighed these, and built only the last.

| Option | Why not |
|---|---|
| Always keep two links | Twice the links and uploads on every night |
| Move after a timeout | In a busy fleet every van loses its place in a queue, again and again |
| Let the depot send its vans away | It may be too slow to, and cannot see that its own line is thin. Its word is kept as a hint, which cuts 12 s to 3 |
| **Try a second depot, and keep the better** | |

A trial is cheap, because every depot has to decode every commit anyway and no piece is fetched twice. It costs a handshake and at most one
more upload. A night of 160 vans and 8 depots on an overloaded machine had no trial, no second source and no change of leader: each commit was fetched
once by each depot. With both depots slow, the simulator's nights took 32 to 51 s with trials and 36 to 48 s without.

99th percentile with real processes, three alternating runs each, with the command in the docs. The second column has other work in it too,
which the first row shows to be small.

| Fault for 30 s | Before (`f679cf4`) | After (`b31c088`) |
|---|---|---|
| None | 6.0 to 7.4 s | 6.1 to 6.8 s |
| A follower is slow | 31.9 to 32.5 s, which is until the fault ended | 10.2 to 10.4 s |
| The leader is slow | 32.1 s, likewise | 12.4 to 12.9 s |
| The leader is paused | 18.9 to 19.8 s | 10.3 to 10.4 s |

The simulator's deadlines found two mistakes in the first version. A trial of fixed length ended just after the second depot had got ahead, and the van
went back to the slow one. And only a backlog of a full step counted against a leader, so a slow one took half of it and kept the rest.

## Silence need not close a link

A shorter timeout would drop thin, lossy links in mid-transfer, and quicker heartbeats would cost bytes all day. But a wrong guess about the leader
costs only a fork in the chain. So links keep their 15 s, and a replica that is waiting on a peer pings it, and acts after 4 s without an answer.

## The split

Three depots in network namespaces, each with commits of its own, were parted by taking their ports off the bridge. One run each, on a loaded machine:

| Split | Links back, before | One mainline, before | Links back, after | One mainline, after |
|---|---|---|---|---|
| 8 s | 4.3 s | 13.6 s | 4.2 s | 5.0 s |
| 13 s | 0.8 s | 8.4 s | 0.8 s | 1.0 s |
| 24, 28, 31, 38, 44 and 50 s | 0.6 to 8.0 s | 1.2 to 8.4 s | 0.1 to 0.4 s | 0.6 to 1.1 s |

The back-off of SYNs was real, and worth up to 8 s. Fresh attempts beside the first removed it. The other cause we had not suspected: **the depots waited
for each other.** One with a low name gave way to one with more commits, and that one counted the first as its equal for having as many commits as it had
had 8 s before, though they were other commits. That rule went when depots began to announce their steps before merging them. The two causes can add up to 16 s.
We did not reproduce 36 s, and the night on separate machines has not been run again.

A van also gave a dead first address 20 s before it tried the second. It now dials the next after 4 s, and keeps the first dial going.

## Waking 300 links

Each commit that reached a depot woke every link, and each link read the whole inbox. Links to vans are now woken only for a new head, member or policy.
With 300 vans of 5 edits the depot's CPU went from 3.8 to 4.1 s to 3.3 to 3.4 s (`c081deb`, `b31c088`, three runs each). The night stayed at 4.5 s.

## Rejoining with a day in hand

The splits above were of small commits. With real volume, a trace showed followers doing nothing for seconds after their links came back. A follower that has left the
leader's chain cannot replay its steps, so it waited until the leader held everything of its own, and then leapt there in one step. Its vans' links were idle while the leader merged
two thirds of the day, and again while their own depot merged and encoded as much.

Mainline is named by its commits and not by their order, so a follower loses nothing by stepping towards the union at its own pace. Every depot, the leader too, now takes commits that others merged
apart before any new ones. The leader has to as well, or new work would keep the chains apart until the night's end.

Nine vans of 150,000 edits on three depots, with 6 Mbit/s links, split three ways for the first 22 s. Three alternating runs each on an idle 32-core machine:

| | Worst night | After the split ended | Median van's download |
|---|---|---|---|
| Wait, then leap (`2256c30`) | 58.2 s (57.0 to 58.5) | 36 s | 21.5 MB |
| Steps of its own | 49.4 s (48.9 to 49.6) | 27 s | 22.0 MB |

The bytes that were left needed about 20 s. Smaller steps cost 2% more bytes. While depots step apart their vans cannot trade pieces, but they could not before either.

## Vans at the seam

A van whose neighbour follows another side's steps has two useful links in place of three. Each side merges its whole share during the split, and the rest in steps of its own,
so that lasts all night: half as long again, which is the 97 s that were measured. These remedies were only reasoned about. The last [was built later](depots-that-are-apart.md).

| Remedy | Why it was not built |
|---|---|
| All vans change to one chain when the depots meet | Every van of the other sides throws away its download, to save a few |
| A van fetches its neighbour's pieces too | They come down a link that its own need |
| A depot that is cut off from most others merges only what its vans can take in the next seconds | It might cut the loss to 30 s. But it does nothing for the larger side's steps, and its small steps slow every yard |

A second look found that no pacing can meet both aims, of 35 s for the vans at a seam and 5 s for the others. If the others are to lose nothing, each of three sides must merge 30 s of its own work
during a split of 30 s. No mainline is common to them until it has all 90 s of that, and a van with two links takes it in 135 s. So it loses 45 s at the least, and only if every depot kept
within seconds of its vans all night, since none knows of a split in its first seconds. That would undo [large steps](a-depots-timeline.md). To lose less at the seam, two sides' vans must give up their 30 s.
