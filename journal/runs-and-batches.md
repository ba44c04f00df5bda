# Small commits in runs and batches

**The problem.** Linked devices commit 8 edits at a time. Each commit had its own offer, request, pass of the strong codec, five or so jobs, sync and new view.
It cost its depot 13.7 ms and 7.5 syncs, of which merging was 4%. 1,267 edits took 23 KB as one commit and 128 KB as 159.

## What was built

| Change | What it removes |
|---|---|
| A *run*: up to 256 commits as one delta (`exchange/runs`) | Ids, digests, counts, parents, certificates and a start of the model, for each commit |
| The fast codec between depots, and for runs of under 16 edits | About 0.5 ms at each end of each hop |
| One batch for all links, at most every 40 ms (`sync/commits/intake.rs`) | A sync and a view for each commit |
| A device sends new commits with no offer | A round trip, and two copies of each id |

A run does not send what a commit's id covers and then check it. The receiver builds the commit from the edits, and the signature either fits or does not.
So a wrong guess at what the receiver knows can only fail, and never gives another commit.

Whatever a run cannot bring is asked for alone, on the path of large commits. That keeps all reporting of refusals, full disks and withdrawn offers in one place. A bad commit's bytes then travel twice.

## Options that were not built

- **One delta for each return to a key.** The k-th write of each key would go against the one before, which is the fewest bytes. But a hot key would start the codec up to 256 times. All further versions go against the first instead, in one delta.
- **Correcting the base first,** as large commits do. That rewrites a path of mainline's tree for each key that differs. A run keeps a list of versions for each key, and writes no such tree.
- **One signature for a run.** The last commit names its parents, so its signature proves them all, and would save 10 KB of 159 commits. But each commit is later passed on alone, so this would change what is stored.
- **Pushing batches between depots.** Pulling costs a round trip, but it keeps one source for each commit, and lets a receiver set its own pace.

## Figures

The machine had 32 cores and a load of 100 to 450, so go by processor time and counts. Seconds are only good as ratios.

**Bytes, which are the gain of runs alone.** `benches/backlog.py`, both ways and with the handshake. The features were first tried after the code was finished.

| KB for 1,267 edits | Parcels, 49bbd794 | Parcels, runs | Features, 49bbd794 | Features, runs |
|---|--:|--:|--:|--:|
| As one commit, from a van | 23.7 | 23.3 | 18.6 | 18.3 |
| 159 commits, from a van | 128.1 | 52.9 | 124.0 | 47.9 |
| From a device | 121.7 | 59.2 | 121.6 | 54.1 |
| To a carrier | 140.3 | 63.3 | 132.5 | 58.3 |
| A van's bundle | 168.7 | 79.3 | 201.7 | 74.3 |

The aim was 23 KB, and was missed. These edits alone take that much. Of the 30 KB more, signatures take 10, and the outline about 3.5.
The other 16 are three lists of ids: the offer, the request, and the ledger's entries on the way back. Numbering a link's offers would remove the second.

A van's sync of 200 small office commits fell from 185 KB to 116 (`copies_of_office_work.sh 200000`).

**A rush from vans.** `benches/rush.py` with its 40 vans of 200 commits, three alternating runs on 32 otherwise idle cores. 9a919ff5 has runs and batches together, with ticks and the cheaper writer.

| | 49bbd794 | 9a919ff5 |
|---|---|---|
| One depot, ms a commit | 2.31, 2.60, 2.44 | 0.35, 0.37, 0.40 |
| Its commits a second | 2,462, 2,405, 2,531 | 9,084, 8,869, 8,397 |
| The first of four depots, ms a commit | 2.16, 2.29, 2.31 | 0.37, 0.37, 0.39 |
| Their commits a second | 1,851, 1,784, 1,798 | 7,612, 7,261, 6,760 |

The medians rose 3.6 and 4.0 times. The later build takes about a second and two merges, so this shows no sustained rate.
Under a load of 200 to 450, 05ceac82 took in 2,810 to 4,671 a second with one depot and 1,372 to 2,066 with four, where 49bbd794 took in 541 to 1,100 and 343 to 457.

**Linked devices.** `larch-crowd --keys 400000 --devices 600 --rates 150 --commit`, one run each, side by side. Both builds push slices, and neither has ticks.

| For a commit | Before | After |
|---|--:|--:|
| A lone depot, ms | 7.4 | 5.9 |
| The mean of four depots, ms | 7.6 | 4.2 |
| So a depot that only follows, ms | 7.7 | 3.6 |
| A lone depot's syncs | 0.87 | 0.47 |
| Both devices, ms | 7.8 | 6.7 |

The later build also has the store's change from two syncs for a write to one, which could explain all of that row. The batches were not measured by themselves.
In a profile with two depots, decoding runs took 6% of a depot, storing them 4% and packing them 2%: about 0.7 ms in all. Encoding steps for vans took 27%, and pushing slices 22%.

## Overload

Two depots on one core each merged about 300 commits a second, and were offered 800 for 20 s, twice. Memory peaked at 735 MB and then 846, with the caches.
Every save arrived, and at 100 a second the median delay was 1.4 s again, against 1.2 before. A device that waits sends longer runs, so commits get cheaper as the queue grows.

Storing is cheaper than merging, so a longer overload would grow the inbox without limit. A depot with 200,000 commits to merge now leaves further ones with their senders.
It gives way after 20 s without a merge, since the inbox may be waiting for one of those. That limit has only been tested scaled down.

## What went wrong

- I expected the path of commits to be most of a depot's cost. Once it was an eighth, steps and slices were left, and the targets of 3 ms and 1 ms depend on those.
- The test that damages runs found an older hole. The digest of a commit's saves covers their order and not their numbers, so a relay could shift them and give a replica other trees for the same commit.
  It showed in every second run, and I had landed the test after one.
- A depot that was catching up fetched each commit's ledger with a round trip of its own. Runs that took turns compared distant ledgers, and took too many bytes. One run at a time was then slower than a leader that made seven ledgers a second, so a sync never ended.
  Such a ledger is nearly always the one before with the run's earlier commits, so the follower now tries that first, and checks the root. Both simulator tests pass with it. It was not timed.
- A link remembered every commit that it had ever offered, which between depots is a million a day.
