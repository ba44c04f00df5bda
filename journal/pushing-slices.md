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

## Wrong guesses

- Two remembered slices for a link seemed enough, as before. Under load a push took the place of the one that a delivery had just spelt out, and the delivery failed. A link now remembers four.
- A device that got no news from its van after a split looked like a missed wake-up. It was asking, and the van could not find its ledger on any peer. That is in the known issues.
