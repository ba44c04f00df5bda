# Pushing slices to devices

## Problem

Each device's link woke twice a second, and after every step compared its ranges in the two mainlines. If they differed it told the device, which asked for its slice. For that answer the depot read
every commit of the fleet since the device's last slice, twice: for its own commits and imports, and for deletions. Each slice was pinned with a sync of its own.
With merges four times a second, the cost would have been devices times steps, plus devices times commits.

## What was chosen

[The design page](../docs/design/pushes.md) has the rules. These are the choices behind them.

- **A notice each way, and no long poll.** A call that stays open would have needed no new message. But a device judges its depot by how long its calls wait.
- **One push for each `Ready`.** Pushing with no acknowledgement saves about 40 bytes a push. A slow device would then need a queue, and its commits could name any of many slices.
- **Ranges filed under the common start of their ends.** A map of disjoint stretches is simpler, but a few devices that hold everything would be listed in each of 250,000 stretches.
- **Only depots push.** A van's proof must cover exactly the commits that the device asked about, and a van has few devices.
- **Pins stay stored.** The plan was to keep them in memory and store them lazily. A typical device gets one slice a minute, so any interval that is safe after a kill still writes each pin once.
  Nodes in memory also need a session that stays open, which holds back collection. What cost time was the sync, so one step's pins now share one.
- **The old mainline is looked up, and not held.** For the same reason. If it is gone, every device is told to ask.
- **No slow poll.** A link loses no message while it lasts. A device that cannot use a push begins a round, and so does every new link.

## What each change gained

These are single runs of `larch-crowd` with two depots on a very busy machine, so only processor time and counts mean much. [The evidence](../docs/evidence/devices.md#a-crowd-of-devices) has the alternating runs of everything together.

| 1,000 devices, 150 saves a second | Before | Pushes, with quicker sealing |
|---|--:|--:|
| A commit on each depot, ms | 11.6 | 7.7 |
| On the devices: ms; syncs | 13.2; 15.9 | 9.5; 13.0 |
| An idle second on each depot, ms | 72 | 27 |
| A colleague sees a save: median; 99th percentile, s | 4.7; 12.5 | 2.9; 7.8 |

The second build also had the new writer of trees. Depots did not tick yet, and their pace set the delay. The index of ranges, the index of recent commits and the shared pins were not timed apart.

| 400 devices, 200 commits a second | Share of the processor |
|---|--:|
| Depot: finding the feeds that a step touches | 1.3% of 7.5 ms |
| Depot: cutting a slice; laying a device's own edits over its last; encoding the delta | 3.4%; 1.6%; 8.2% |
| Devices: the strong codec, both ways | 22% of 7.0 ms |
| Devices: working out their own public key at each read of their identity. It is now done only when needed | 4.9% |
| Devices: reading all of their standing, mostly to see whether a round is due. That now reads only the ranges | 4.7% |

## Not done

- **The fast codec for pushes** would save about half a millisecond at each end, and add about 190 bytes to a push of 8 edits. Those are earlier measurements of the codecs. A device's bytes matter more.
- **One commit for a slice and the branch that follows it** would save two of a commit's syncs on the devices. The branch's edit reads the new mainline's records, so it would have to build on a commit that is not yet durable.
- **1,650 commits a second were not sustained.** The devices' syncs for a commit fell from 9 to under 4 at that rate. That suggests that merging fell 20,000 edits behind, which counts as a rush and puts pushes off. It was not profiled.
- **A device's memory** on one core was 75 MB for a backlog of 10,000 edits, 121 MB for 90,000 and 125 MB for 480,000. Sending 90,000 took 164 MB. A large check-in was not measured.

## Wrong guesses

- Two remembered slices for a link seemed enough, as before. Under load a push took the place of the one that a delivery had just spelt out, and the delivery failed. A link now remembers four.
- A device that got no news from its van after a split looked like a missed wake-up. It was asking, and the van could not find its ledger on any peer. That is in the known issues.
