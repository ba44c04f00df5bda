# A crowd of devices during joins, overload and faults

All runs were of real processes on eight cores, with stores in memory, while other work kept the 32-core machine's load between 60 and 200. So processor times are up to twice those of a quiet machine. Each figure is one run unless it says otherwise.

## Joins

Each depot told every other of each new member, and a link's reader stored each notice under a lock before it read the next ([X2161](bugs/X2161-a-wave-of-joins-stopped-the-followers.md)).
The reader cannot simply go on: a revocation, a policy or a hold [must be stored](decisions-are-signed-facts.md) before the work that follows it, and before a call that follows it.

So the rule names what nothing can depend on. A *newcomer* is a van of whose name and key nothing else is known. It shows its own certificate, so its admission changes nobody's standing.
A renewal is no newcomer, since a commit may be good only by it. Nor is a second key with a known name, which may be an heir.

| Option | Why, or why not |
|---|---|
| Only drop known facts before the lock | The first copy of each still stops the reader, and most copies arrive while the first is being stored. By reasoning |
| Store every admission beside the link | The finder's trial, which gave 1.2 s. It would let a commit overtake its author's renewal |
| Tell each peer which depots this one is linked to, and skip those | When a link fails, nobody knows how much it had carried. By reasoning |
| **Only the signer sends at once. The others compare one digest when the joins pause, and send what they held back if it differs** | Chosen. It needs no knowledge of the links, and costs one call after a wave |

While 4,000 devices joined six depots, the longest wait until every depot had a save fell from 25.4 s to 0.6 s. Each join had also woken every van's link, and every device's twice a second. A newcomer now wakes none.

## Shedding

Lag was measured against the middle depot, so followers that fell behind together saw none ([X2166](bugs/X2166-followers-that-lagged-together-kept-their-devices.md)).
Measuring against the furthest, and sending everybody away, would put seven depots' devices on the leader. So a depot first sheds only the share that would double the load of those that keep up, and the share grows with the lag.
A device that links to a shedding depot is always told so, or devices would go round the laggards.

We first applied this to all members and all merges. But followers end a large step well after their leader however few members they have, and a van that moves loses its download. So only ticks count, and only devices are shed.

The opposite fault showed in a night of 20,000 devices with no fault, where each device tried another depot about once and a half. Depots end the night's merges a few seconds apart. The first then has a queue while the others are still putting their devices off, and so looks overloaded. The last looks so once the others have finished.
Now putting devices off counts as a wait, a wait counts for 10 s after it has ended, and nobody is sent away for a queue of under 4 s.

## A key with thousands of sides

A slice sent its tree of conflicts as plain values, so zstd's level 19 searched the whole entry several times for each device. No cache could help, since each sync finds another entry.
Slices now use the outlines that steps use, under the fast codec. `python -m benches.many_sides`, with 1,000 devices:

| The depot's processor, and the download, for each sync | Before | After |
|---|---|---|
| The last eighth write the key | 149 ms, 20.7 KB | 30 ms, 24.5 KB |
| The first eighth catch up | 60 ms, 20.6 KB | 8 ms, 24.3 KB |

In a profile at 1,400 sides, the merge took 36% of what is left, the device's delta 16% and the vans' step 8%. A merge still reads every side of its key.
Ordinary conflicts gain bytes: 2,000 of them in records of 1 KB cost a device 1.3 KB, where they had cost 1 MB.

## Devices that leave a lost depot

We cut one of three depots off, with 1,500 devices at 100 commits a second. After a minute its devices went to the others, and named ledgers that only it had.
We had guessed that fetching those ledgers was the cost. It was 10%. Another 42% was `make_up_for_footings`, which reads every waiting commit, and ran after each answer about each ledger, for each device.

Now peers are asked about a ledger once for all devices, and the waiting commits are read only if an answer has changed a ledger's fate.

| One of the two other depots | Before | After |
|---|--:|--:|
| Cores used, in 20 s from when the devices came | 2.1 | 1.2 |
| Most threads | 523 | 173 |
| Most memory, MB | 2,185 | 941 |

Those devices' commits still wait for the depot that has their ledgers, since no other can know what they had seen.

## The night

In a night of 20,000 devices each depot spent about 100 ms on a device. Two things made that.

**A device was given many slices.** A rush was judged by the inbox alone, and not at all while it fitted a tick. So days that merged as they came gave every device a slice for each tick, on all the cores that were allowed. The same rule put devices off when small commits piled up, which is when colleagues are waiting.
Now only commits of 100 edits or more count, whether they wait or have just merged.

**The strong codec ran for each device.** It was 46% of a depot's profile in a night of 400 devices, and half of that was level 19 on conflicts.
It spares one device some tens of milliseconds on its link, and costs everybody behind it as much. So a device that has queued for half a second gets the fast codec.

Neither rule has been measured by itself. In one pair of nights of 300 devices, the median device's download fell from 49.6 to 41.6 KB. The depot's processor time was 8.4 s before and 11.4 s after, but the machine's load was 250 and 330, and the second build had other changes. So that pair shows no gain in time, and only a night at full size can.

## What stands in the way

- **A starved follower stays about 6 s behind.** With three of four depots allowed a twentieth of the time, at 60 commits a second, two of them shed devices, and waits levelled off at 13 to 18 s at the 99th percentile. A depot stops shedding as soon as its lag is under 6 s, so this rule alone cannot give 5 s. A lower limit might move devices among equally busy depots, and was not tried.
- **Shedding has not been shown to shorten waits.** In the one pair of runs that both ended, with three followers on one shared core, the 99th percentile was 37 s with it and 15 s without. The first run's followers had far longer gaps between ticks before any device had moved, so the two did not get the same processor.
- **A device tries depots in turn,** and waits twice as long after each that is no better. If seven of eight lag, it may need a minute to find the eighth. That is from reading.
- **A minority of quick depots takes no devices from queues.** If most depots keep their devices waiting but stay level in ticks, they say only that they are busy. That is from reading too.
- **Commits that wait for a lost ledger are read again** whenever the inbox is sorted or viewed. That was about 15% of a depot's profile after the change above.
- **A slice reads every leaf that changed,** in both versions. When the day touches 14% of the keys, that is nearly the device's whole area.
