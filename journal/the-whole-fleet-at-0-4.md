# The whole fleet at 0.4

## The questions

One machine of 32 cores has been taken to its limit. With 2,000 devices on two depots it took 766 to 1,148 commits a second, and the devices had the same cores as the depots.
It holds about 45 vans at their links' full rate. That leaves two questions that only more machines can answer.

1. Do 8 depots with cores of their own take 1,650 commits a second from 20,000 devices, and show each on a colleague's device within 5 s? What do a slow depot and a lost region cost then?
   This needs 8 machines for the depots, and about as many for the devices, which share processes.
2. How long do the slowest 1% of 800 vans and 20,000 devices wait in a night, with no fault, with a slow depot and with a lost region? Vans at their full rate and devices have never been in one night.
   This needs about three cores for five vans, so its machines are held for those three nights only.

**No to the first, and 313 s to the second.** Later figures are in [the night](../docs/evidence/night.md), [small commits](../docs/evidence/devices.md) and [failures](../docs/evidence/failures.md).

Every figure is one run. The machines' hosts took from 1% to half of a depot's running time, differently for each depot and from minute to minute. We saw that only after the third crowd, so the first two have no reading.
No comparison here alternates its builds, and 49bbd794 was not run.

## The busy day

### What 50f324b1 did

| Commits a second, for 40 s | Median, s | 99th percentile, s |
|--:|--:|--:|
| 330 | 1.1 | 3.6 |
| 1,000 | 12 | 50 |
| 1,650 | 49 | 91 |

Even at 330 a second, a tick grew from 0.3 to 0.7 s over the 40 s. At 1,650, one follower took 79 s for a tick of 11,327 commits. The depots used 4 to 5 of their 8 cores, and the devices' machines were mostly idle.

A device's commit names the ledger of its last slice. With 2,000 devices that is a second or two old. With 20,000 it is up to a minute old, so one tick names hundreds of ledgers, and work was done for each.

| Where, in a profile at 1,650 a second | Share of a depot's processor |
|---|--:|
| `Window::search` built a search of the writers that a commit's ledger lacks, for each ledger | 9% to 13% |
| `Inbox::sort` compared each ledger with the one before, in the review, the choice of commits and the status | About 12% |

The shares look small, but most of that work is on the one path that merges.

### The changes

**A line of ledgers** (8ca978be, `ledger_line.rs`). A depot remembers the ledgers that it has made, each from the one before. One on the line has no gaps, and of several only the earliest need be searched from.
A search from the ledger of one of the step's own commits is skipped too, since each contest already has those writers.
The line is in memory, and is a fact about hashes, so no restore or repair can make it wrong. The stored list of arrivals would outlive a restart, but a merge would then depend on a table that a repair remakes.

**Small commits are no rush** (f8c175e5). A depot put its devices off, for up to two minutes, once 20,000 edits waited. That is 2.5 s of 1,000 commits a second. Now it does so only if what waits is not for a tick.
No test holds this rule, since a merge takes no time in a simulation.

Switches in a temporary build turned each off. At 1,000 commits a second for 40 s:

| Build | Machines | Median, s | 99th percentile, s |
|---|---|--:|--:|
| Neither: 50f324b1 | First set | 12 | 50 |
| The line alone | Second | 1.4 | 37 |
| Both | Second | 1.4 | 27 |
| The rule on rushes alone | Third | 43 | 157 |
| Both | Third | 1.9 | 5.5 |

The run of the rule alone began under a minute after the joins, and we ended it unchecked, with the waits of six hosts of eight. So it may overstate what the line gains.

The line gives the median: the leader's tick took 0.45 s, where it had taken 1 to 3 s. The rule shortens the tail. Without it, saves from the first 15 s waited up to 42 s, until the load ended. With it they waited under 4 s.
The line alone also ran at 660 a second, with a median of 1.1 s and a 99th percentile of 41 s.

We first reverted the rule, for fear that it had lengthened the nights below, and put it back on this evidence. **What it costs a night of small commits is not known.** It does nothing while a commit of 1,000 edits or more waits.

### What is left

- **A follower that falls behind falls further.** At 1,000 a second one went from 1 s behind to 25 s in a minute. Before each tick it reviews its whole inbox, whose commits name ledgers that are ahead of its line. It also fetches those ledgers as trees, which cost the leader 8% of its processor.
  We did not try replaying several ticks in one merge, or putting the ledgers of recipes on the line.
- **A wave of joins.** In three runs the first phase began within a minute of 20,000 joins, and was far slower than the next. In one, no follower merged anything for 20 s. We think that the depots were still hearing of one another's members, but did not trace it.
- **A depot that is short of processor kept its devices.** In a run at 330 a second, one depot had merged 3,500 commits when the others had 19,800. Its devices waited over two minutes before they left it. We gave that run up after its first phase, with only its devices checked.

### Faults by day

Each fault lasted 60 s. The figures are the seconds until a save showed on a colleague's device.

| Commits a second | Fault | Median | 99th percentile | Worst |
|--:|---|--:|--:|--:|
| 330, for 60 s | Slow disk | 1.1 | 10 | 15 |
| 330, for 60 s | Lost region | 2.0 | 31 | 40 |
| 1,650, for 40 s | Slow disk | 24 | 68 | 82 |
| 1,650, for 40 s | Lost region | 52 | 115 | 213 |

## The nights

| Build | Links | Fault | Vans' median, s | 99th percentile | Worst | Devices' 99th percentile, from the start |
|---|---|---|--:|--:|--:|--:|
| 50f324b1 | Leaking | None | 205 | 254 | 269 | 95 |
| 50f324b1 | Leaking | Slow disk | 211 | 280 | 2 unfinished at 450 | 122 |
| Both changes | Shaped | None | 236 | 313 | 607 | 122 |
| Both changes | Shaped | Lost region | 408 | 642 | 1 unfinished at 660 | 263 |
| The line alone | Shaped | Slow disk | 222 | 286 | 298 | 113 |

**The first two flatter, by our mistake.** Some vans had the day in 49 s, with under 1 MB on their links. Members now learn the depots' own addresses, and those lead around the runner's relays. In the second night 205 vans went that way.
The runner now gives every member a relay to each depot. For the later nights the depots also named a closed port as their address, and every van that finished had at least 133 MB on its links.

**The worst vans.** Three vans, in the second and third nights, changed depot and then failed with "no connected peer has the rest of parcel". Each was given one step of about 110 MB for the rest of the day, which no neighbour had.
What it had already downloaded of later steps was wasted. We did not find why its new depot lacked that parcel.

**The lost region.** The five other depots passed through different mainlines for two minutes, and the three that came back each had others again. Two of the three vans that we read ran at one link's rate for minutes. We did not trace why the five did not follow one leader.

## Mistakes in the crowd's harness

- A device that had tried a second depot counted as unlinked, so two hosts of the first run never finished their last phase. The depots had all their saves.
- A host that begins a phase late makes its overdue saves at once. That turned one slow phase into an overload of the next.
- One run was given up while devices were joining, as four depots' hosts were taking half their cores.
