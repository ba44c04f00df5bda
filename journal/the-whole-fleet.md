# The whole fleet on separate machines

## The questions

One machine of 32 cores holds about 45 vans at the links' full rate, or a few thousand idle devices. That leaves two questions.

1. Do 800 vans on three lossy links finish within 1.1 times what their bytes need? The last run of that size gave 1.55. Long links have been mended since (`far-links.md`), but that was only shown with 45 vans,
   where each must upload 3 MB before anything comes down. That run also starved, with five vans on two cores, so this one gives them three.
2. Do 20,000 devices on 8 depots meet their targets beside the vans, also when a depot is lost at the peak?

The figures that stand are in `docs/evidence/night.md` and `docs/evidence/devices.md`. Every night below is one run, on virtual machines whose speeds differ. The builds after 768b4df6 had no link-time optimisation.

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

**Yes, for time.** All three nights passed the model, and `docs/evidence/devices.md` has them. Losing the depot added 6 s, since the other one cuts a device's base from a mainline that it has kept.
The worst devices' bytes still miss their aim. And the night on which 250 joined cost the depot 2,114 s of processor, against 184 s for the next, which is 8 s for each newcomer where a first copy alone takes about 1.5.
Each device also used five times its usual processor, so we suspect that news of each member wakes all 2,500 links. That is not traced.

## The 800 vans again

**The question.** Both tails of the last run had a cause that has been mended since: N100, and N111 for a dead leader's vans. What is left of 1.26 and 1.34? Sixty vans on one machine are short of cores, and have no 99th percentile.

**1.23 with no fault, and 1.16 with the leader killed.** Both passed the model. The worst vans took 237 and 225 s, where they had taken 318 and 256, so both tails are gone, and the medians have not moved.
The night with no fault is the slower, which is at least partly our mistake: its programs were started 3 to 4 s after the moment that it counts from. The start of a night is the likeliest place for the rest.

## Projections from those nights

### Planning for 2,000 vans and 400 GB

Only the rates are measured, many of them in [nights of parcels with 0.1](nights-of-the-first-release.md#nights-of-parcels). The other columns are projected from them, for 10,000 edits a van.

| | Measured | 800 vans, 2 billion keys, projected | 2,000 vans, projected |
|---|---|---|---|
| Download for each van | 16.3 bytes an edit; keys among 2 billion cost about 0.7 more | 136 MB | 340 MB |
| The night on one 2 Mbit/s link | 239 KB/s, after the start | 10 minutes | 25 minutes |
| A van's processor | 46 to 74 µs [a sparse edit](figures-of-earlier-builds.md#what-a-night-costs-a-van), and 12 to collect | up to about 200 s on its 4 cores, and then collection | 500 s |
| A van's memory | 768 MB at most | up to 1.25 GiB, apart from the page cache | the same |
| A van's disk | 78 bytes for each parcel of 200; 1.45 times that at rest, and 1.62 as a night ends | 155 GB fresh, 225 at rest and 250 at the peak | about 320 GB at the peak |
| Read by a van each night | 1.2 reads of 5.7 KB an edit, and 5.2 KB to collect | 10 million reads; 87 GB in all | 24 million; 220 GB |
| Written by a van each night | 3.4 KB an edit, and 2.3 to collect | 45 GB | 115 GB |
| A depot's processor | 67 to 133 µs an edit; 8 cores merged the full fleet's day at 64,000 edits a second | about 2 minutes on 8 cores | 5 minutes |
| A depot's link to its vans | 2 Mbit/s for each | 200 Mbit/s, with 8 depots | 500 Mbit/s |
| Between depots | 22 bytes an edit into each | 180 MB into each | 450 MB |
| A depot's disk | it keeps the founding import and every change | 300 GB, up to 450 GB of versions, and 1.2 GB a night | 3 GB a night |

Every depot merges every commit, so more depots add links and safety but not merging speed. A 1 Gbit/s depot fills the links of
about 450 vans. A day five times the usual takes five times as long, and a van that was away a month downloads 30 nights.
