# A rush of small commits

**The problem.** In [the night of 20,000 devices](the-whole-fleet.md), one following depot fell a minute behind the leader, and took its vans and devices with it.
`benches/rush.py` shows the same on one machine: 40 vans bring 200 commits each to four depots at once. All of them share six cores.

## What the profile said

No one thing was large. A depot spent about 3 ms of processor on each commit, and these were its shares.

| Work | Share |
|---|--:|
| Reading the view, at every change | 14% |
| Storing commits | 10% |
| Joining steps for late vans | 6% |
| Deciding what to offer to peers | 6% |
| Encoding commits again for other depots | 5% |
| Decoding them; merging; publishing | 5% each |

So the lag was not a lack of speed. A follower fetched commits by id, and each of the leader's steps has commits from all over that order.

## What changed

A follower now fetches in the order of the other depot's steps. Three smaller changes went in with it, and were not timed apart: the view walks the old inbox beside the new, a link that waited for another to bring a commit no longer reads the store to find it there, and depots are found without a look at every van's link.

The runs alternate, on a machine whose load was 160 to 340. Neither build had link-time optimisation.

| | Before | After |
|---|---|---|
| The worst follower's lag, s | 21.5, 21.2, 16.0 | 2.8, 2.3 |
| Until the last depot has every commit, s | 38.8, 41.6, 41.5 | 35.2, 34.6 |
| The busiest depot's processor, s | 31.5, 25.9, 28.9 | 25.3, 24.6 |

A third run of the new build gave no figures. The benchmark then compared the depots' `main`, which follows mainline a moment later, and found them apart. It now compares the mainlines.

## A turn that waited for the disk

The large night's depots took in about 300 commits a second, and many of their cores were idle. A commit kept its turn at a core until it was durable and in the view, so eight cores meant at most eight commits for each sync.
It now gives the turn up once it is decoded, and up to 64 such commits wait for the disk together. One build ran both ways in turn, under a load of 200 to 330.

| | Turn kept | Turn given up |
|---|---|---|
| Four depots: until the last has every commit, s | 31.3, 34.0 | 22.9, 27.5 |
| The busiest one's processor, s | 22.7, 27.1 | 18.6, 22.5 |
| One depot for all 40 vans, s | 15.8, 23.3, 21.4 | 18.4, 22.0, 35.5 |
| Its processor, s | 23.2, 22.9, 23.8 | 18.6, 23.2, 20.1 |

Four depots gained about a fifth. One depot gained no time. We think that its vans set the pace, since they run at the lowest priority, but we did not check. A further run of four, under `perf` and beside a build, took 33.6 s.

Keeping a small commit's blocks in memory, to pass them on without encoding them again, would save 6% more. It is not built.

## Both together

[The final runs](#a-rush-of-small-commits-measured) alternated with 7c3b8951, whose worst follower lagged 13.9, 20.9 and 11.5 s. Its last depot was done after 28.0, 45.9 and 36.1 s.
So the lag is gone, but the gain in total time is within the noise of that machine.

## The final runs

### A rush of small commits, measured

```sh
benches/rush.py /var/tmp/rush prepare night
```

40 vans bring 200 commits each to four depots at once. A follower's *lag* is the longest time by which it came after the first depot to some number of commits.
These are three runs of 57be9e16. All replicas shared six cores, on a machine whose load was 230 to 290.

| | |
|---|---|
| The worst follower's lag, s | 0.8, 0.5, 0.9 |
| Until the last depot has every commit, s | 32.6, 32.2, 26.0 |
| The busiest depot's processor for each commit, ms | 3.1, 3.1, 2.6 |
