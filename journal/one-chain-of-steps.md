# One chain of steps

## The problem

Vans share a download only if their depots make the same steps. [A night of 800 vans](the-whole-fleet-by-phase.md) showed three ways in which 0.4.0 failed at that, or did it late.

| Trouble | What it cost |
|---|---|
| A busy leader was passed over, and followers took steps of their own | The ring of vans split between two chains. The slowest 1% took 522 s, against 225 with no fault |
| Followers waited for the 15 commits of the first tick, behind 700 others | The leader had merged at 3 s, and its followers at 14 to 16. Vans began to download at 18 s |
| The first step had 72,840 edits | Even the leader's vans waited 2.7 s for its encoding |

Smaller fleets showed [forks that never healed](bugs/X2159-depots-that-parted-stayed-apart.md), [steps that ended at different ticks](bugs/X2163-depots-ended-steps-at-different-ticks.md) and [commits that lost depots held up](bugs/X2162-two-lost-depots-held-up-a-commit.md).

## Who leads

| Option | Verdict |
|---|---|
| An election, with terms | Leading is only for speed, so nothing needs a majority. A restarted depot with a newer term would take the lead from further behind. Not built |
| The furthest, and then the lowest name, as before | Each time that a follower with a lower name drew level, both merged. And a leader did not count its own merge under way, so its followers looked further on |
| **The furthest, then whoever leads already, then the lowest name** | Of two leaders, exactly one sees the other as ahead. Followers pass on whose lead they go by, so late word from the leader forks nothing |

**A wrong guess.** Our first version still let an overloaded depot give up the lead. In its first run, two of three busy depots called themselves overloaded within two seconds.
The lead went to the third, which was off the chain and 2,600 commits behind, and both others then had to leap. Now only a slow depot gives it up.

## After a fork

Only the leader merges. It takes the other side's commits first, and ends a step when it has them all. The others then leap to that step's end.
A follower keeps a leap once it has found one. Aiming at each new head, it would never have all the commits.

Three depots of one core took 400 commits a second, and one was cut off for 7 s. On 0.4.0 it never came back to the chain. Now it had leapt 14 s after the cut ended, and was level 3 s later, and all 71 of its later mainlines were the leader's.

**What this gives up.** [Steps of their own](slow-depots-and-splits.md#rejoining-with-a-day-in-hand) kept the losing side's links full while the leader caught up, which once gained 9 s of 58.
With 16 vans, 8 depots and a three-way split of 20 s, the worst van took 64.7 s with the leap and 65.0 with the old rule. With a whole day on each side the leap should cost more, and we have not measured that.
A follower could replay the leader's steps on top of its own mainline, which chooses nothing and never delays the leap. That needs a plan from the mainline that both last had, and is not built.

## Where a step ends

The leader names an end as a count of commits. It names the last merge that it has *declared*, and not the last that it has finished. A follower that replays several ticks at once may already have skipped any earlier one.

We first let a follower end a step 6 s after its own clock would have. The simulator showed that a depot which has leapt has another clock than its leader's, since steps grow with the time that a depot has been busy. It now waits a flat 20 s.

We also took counts to grow with every merge. A commit that had been written off adds nothing when it merges after all, and the leader then named one end for ever, without yielding.
`depots_agree_after_one_wrote_off_what_the_other_has` hung on that. Such a tick is now published at once, which `a_tick_that_only_brings_back_a_commit_that_was_written_off_is_published` holds.

## A follower that is behind

It merges all the ticks that it has the commits for, up to the next end. It still tells its own followers of each tick.
Devices' commits name the ledgers of the ticks that it skips. So it first puts each on its [line of ledgers](the-whole-fleet-at-0-4.md#the-changes), and their recipes store them a little later.

In the run above, the depot that had leapt merged 1,115 commits in 1.6 s, which had been eleven of the leader's ticks.

## The start of a night

A depot began up to 192 fetches from each other depot at once. A fetch passes several queues at both ends, so all ended together. Most were also dropped as too slow, and asked for again in another form.
Now about six run at once on each link, and those that the leader names have six more of their own.

The first step of a rush has 3,000 edits, and is published at once. Each later one has room for three times the last, until the clock ends steps sooner than that.

**We could not show the gain of either on one machine.** Six depots and 24 vans on eight busy cores were short of processor, and followers got their first tick 3 to 9 s late, with and without the limit on fetches.

## The drought, which we left

With one depot and 8 million edits, [links run dry](the-night-of-0.4.md#where-the-links-stand-idle) while the first large step is made. We guessed that vans look slow while their links start, so that the depot counts on time that it lacks.
We tried holding a swamped depot's steps to three times the last, each begun as soon as its commits were there.

| 4 million edits on 32 idle cores. The bytes need 91 s | The worst van in three alternating runs, s | Steps |
|---|---|---|
| As it is | 108.0, 107.8, 109.0 | 6 |
| Three times the last | 113.2, 109.3, 110.2 | 6 to 8 |

It gained nothing, and was not kept. That night has no drought to cure: it loses its time in the first 12 to 16 s, while the vans' links speed up. The whole 8 million were not run again.

[The trial](smaller-steps-when-swamped.patch) is kept as a patch.

## Faults in a small night

Sixteen vans had 6,000 edits each, and 8 depots shared eight cores with them. Each fault struck at 3 s and lasted 20. Each cell is one run, with the worst van's seconds. The newer build lacked the small first steps.

| Fault | Before | After |
|---|--:|--:|
| None | 41.0 | 41.7 |
| Three depots are lost, with the leader | 43.4 | 42.9 |
| The leader's processor is slow | | 41.1 |
| The leader's disk is slow | | 44.5 |
| The depots split three ways, each with its vans | 65.0 | 64.7 |

Depots with time to spare never had these troubles, so this table shows only that nothing was lost. The simulator's [busy nights](../testing/simulator/README.md#busy-nights) hold the rules.

## What stands in the way

- **A long split cannot cost only 10 s if it takes the vans with it.** Each of three sides has a third of the day, which is 62 s of download. A split of two minutes then leaves every link idle for about a minute.
- A depot notices a lost leader only after 5 s of silence. That is lost time if the vans have no steps in hand.
- A follower encodes every step, so one that encodes more slowly than the leader ends steps cannot keep up. It sends its members away.
