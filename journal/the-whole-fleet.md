# The whole fleet on separate machines

## The questions

One machine of 32 cores holds about 45 vans at the links' full rate, or a few thousand idle devices. That leaves two questions.

1. Do 800 vans on three lossy links finish within 1.1 times what their bytes need? The last run of that size gave 1.55. Long links have been mended since (`far-links.md`), but that was only shown with 45 vans,
   where each must upload 3 MB before anything comes down. That run also starved, with five vans on two cores, so this one gives them three.
2. Do 20,000 devices on 8 depots meet their targets beside the vans, also when a depot is lost at the peak?

The figures that stand are in `docs/evidence/capacity.md`. Every night below is one run, on virtual machines whose speeds differ. The builds after 768b4df6 had no link-time optimisation.

## 800 vans on three lossy links

| Build | Fault | Median, s | 99th percentile | Worst | Over its bytes' need |
|---|---|--:|--:|--:|--:|
| 768b4df6 | None | 205 | 238 | 318 | 1.26 |
| 768b4df6, the next night | The leader killed | 202 | 307 | 6 vans unfinished at 420 | |
| After N100, and with fewer, larger steps | The leader killed | 202 | 249 | 256 | 1.34 |

**No: 1.26 at best.** From the 40th second the links of all three distances are 0.98 full. With no fault, 97% of the far vans were done by 238 s and nine in ten by 215. Three things are left.

- **Vans that gave up their neighbours** were the whole tail of the first two nights: see [N100](bugs/N100-a-far-van-gives-up-its-neighbours.md). In the third, the worst far van took 231 s.
  The night with no fault was not run again.
- **The start.** Near vans filled 0.27, 0.62 and 0.92 of their links in the first three 10 s, and far ones 0.11, 0.48 and 0.78. In the third night that was 0.56, 0.79 and 0.91, and 0.18, 0.78 and 0.92.
  Far vans still lose about 12 s there, and 1.1 allows 19 in all.
- **The vans of the dead leader** were the tail of the third. They moved to another depot within a second. But those that we read kept their links full until about 170 s and then ran on one, with the step that was under way at the kill still unapplied.
  We think that they had begun the leader's stream of that step, and so wanted pieces that their neighbours did not have. That guess was wrong: see [N111](bugs/N111-a-depot-never-says-that-it-now-has-a-step.md).

## 20,000 devices beside them

The first night, at f7c75825 with areas of the default size, merged about 50 commits a second, and had the day after 257 s. Three depots were not level at 360 s. Most depots used three of their eight cores.
`perf` showed both network threads full. None of this had shown with 800 devices on one machine, since it needs an inbox of thousands.

| Cause | Share of a follower's processor | Change |
|---|--:|---|
| At every change, each link to a depot offered the whole inbox again, to a set that dropped the repeats | 42% | It looks only at what has come since |
| At every change, the backlog was summed with a lookup for each commit | 8% | The view has the sum |
| Every link, of 2,600, woke at every change to look for purges | 4% to 9% | Only a purge wakes them |
| At every change, the depot looked through the inbox for its own commits | 20%, once those were gone | The view lists them |
| Each commit is offered by seven depots, and the six that waited woke at every change | not measured alone | Only that commit's end wakes them |

With the first three, and other work that had landed meanwhile, the leader had the day after 44 s and the other depots after 61 to 121. The last two were measured only with smaller areas, so their own gain is unknown:
75 s for seven depots and 131 for the eighth, and in the next night 57 s for the first, with the leader killed. Both of those nights passed every check.

**No, for time:** a device should be current 30 s after the last edit, and the 99th percentile was 79 s and 36 s. In the first of those nights, that is the one late depot. A follower that falls behind fetches commits in the order of their ids, so it can replay no step until it has
nearly all of them. Its inbox then grows, and reading the view still costs time for every commit in it. Fetching in the order of the steps should cure both, and [was built later](a-rush-of-commits.md). These depots had 8 cores, and so two network threads, where the design has 32.

**Two mistakes of ours.** The first night reached its limit, and we ran it on. A host that had the whole day left at once, and took with it commits that three depots still needed. That fleet could no longer be checked, and we founded another.
And its first copies took 13 minutes, at 12 µs of a depot's processor for each key, so the second fleet's areas were smaller.

## One depot's share of the devices, with areas of full size

**The question.** The checked nights above had small areas. Do 2,500 devices with 20,000 to a million keys each get through a night on one depot while 250 more join, and through the loss of that depot?
They need about 110 GB of memory, so one machine cannot say. Thirteen small ones, with 64 cores in all, can.

**Yes, for time.** All three nights passed the model, and `docs/evidence/capacity.md` has them. Losing the depot added 6 s, since the other one cuts a device's base from a mainline that it has kept.
The worst devices' bytes still miss their aim. And the night on which 250 joined cost the depot 2,114 s of processor, against 184 s for the next, which is 8 s for each newcomer where a first copy alone takes about 1.5.
Each device also used five times its usual processor, so we suspect that news of each member wakes all 2,500 links. That guess [proved wrong](what-a-join-costs.md).

## The 800 vans again

**The question.** Both tails of the last run had a cause that has been mended since: N100, and N111 for a dead leader's vans. What is left of 1.26 and 1.34? Sixty vans on one machine are short of cores, and have no 99th percentile.

**1.23 with no fault, and 1.16 with the leader killed.** Both passed the model. The worst vans took 237 and 225 s, where they had taken 318 and 256, so both tails are gone, and the medians have not moved.
The night with no fault is the slower, which is at least partly our mistake: its programs were started 3 to 4 s after the moment that it counts from. The start of a night is the likeliest place for the rest.

## Yards, and vans that arrive over time

**The questions.** Does a yard of 25 take a full day's bytes in what a van needs to apply them, and 40 s? If 60 vans arrive over 20 times the length of their night, at real density,
is the last one's night longer, and does any write over twice one pass? On one machine both shapes were short of cores at a tenth of that size. Twenty-six small machines can say.

**A yard had the bytes in 68 s.** We did not time applying them alone, so the 40 s is not settled. **The last van to arrive took 43 s, against 37,** and the worst van wrote 1.3 times as much.
The first night of arrivals lost a machine just before its end, and so could not be checked. Its other 55 vans agreed, and the worst wrote 935 MB.

## The tail of 800 vans

**The question.** The simulator gives 1.06 for a full day, and 800 real vans gave 1.16. Which vans make that tail, and why? And does the new pace of depots that are apart shorten a split at that size?

A second run asks whether the fixes to what that one found are enough. Beside it, 60 vans repeat the links' row and the faults with enough cores.

| Build | Fault | Median, s | 99th percentile | Worst | Over its bytes' need |
|---|---|--:|--:|--:|--:|
| f370cf42 | None | 211 | 244 | 257 | 1.28 |
| f370cf42 | Split | 208 | 247 | 256 | 1.32 |
| e00f4ed5 | None | 204 | 216 | 229 | 1.14 |
| e00f4ed5 | Split | 202 | 272 | 280 | 1.46 |

The first run was worse than 0.3's, for two reasons that no smaller fleet had shown.

- **Followers were 7 to 11 s behind the leader** over the first three steps, so 700 vans' links were 0.07 full for ten seconds. [Three changes](a-depots-sweep.md#a-fleet-of-800-vans) made that 0.27, and 0.16 for far vans. They are still 5 to 8 s behind at the third and fourth steps, which is the next thing to trace.
- **Some far vans ran on one link for a minute:** see N133 in `bugs/`. That tail is gone.

**The split is not cured.** Depots that are apart now hold back, but only once they are cut off. What the leader had merged by then, and the followers had not, is in no common step.
The second split cost more than the first. We think that is because its leader had got further, but did not check. Steps that are cut at common keys, whoever makes them, are still untried.

**One more question.** That night's logs show the hold lifting as the depots met again, since a returning depot seemed to be on the leader's chain until its first news. Does the split cost less with that mended?
We ran that night, but lost its reports: the disk that they were copied to was full, and we gave up the machines before we saw that. So the question is open.

## Forty-five vans on one machine

These were the first nights of a full day's bytes on three links. With no fault the worst van took 270 s with 0.1, 231 at 06c86d3 and 232 at f41c464: 1.50, 1.14 and 1.17 times what its bytes needed.
At f41c464 a paused leader made that 238 s, and five unplugged vans 268.
