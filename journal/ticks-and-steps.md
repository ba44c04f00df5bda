# Ticks for devices, and steps for vans

## The problem

Every merge was a step: it was encoded, signed, kept for good in a file, and applied by every linked van with several syncs. So a busy depot
merged small commits only every 3 seconds, which was most of the 2.5 s that a save took to reach a colleague's device. Merging every 250 ms
would have made 345,000 steps a day.

## The design

A *tick* is a merge that is marked in `replica/succession.rs`, and a step spans a run of them. Nothing else about it differs, so its ledger is durable
before any device can name it.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Is a tick stored? | Yes, in the same batch as any mainline | Ticks in memory would save one sync in 250 ms, but a device could name a ledger that a crash then loses |
| How do depots agree where a step ends? | Each ends one wherever a linked depot's head is. A follower's own clock runs a second late | A flag on the leader's intent cannot say "the fleet has fallen quiet", which is known only afterwards. A follower with a waiting `sync` would also need a message to ask for an end. A rule on the count of commits has no bound in time |
| What makes a merge a tick? | Its commits are all under 1,000 edits, and under 100,000 wait | A low bound on the backlog alone is metastable. At 1,650 commits a second one stall passes 20,000 edits, the pacing for vans then gathers for seconds, and the backlog never falls again |
| How long does a step gather? | A third of the time that the fleet has been busy, up to 10 s | A fixed 10 s leaves links idle at the start of a night. Over 12 s, a linked van would try another depot for the sake of its own commit |
| A depot that is behind | Publishing points each tick's successor at the step's end, so a plan lists steps | Replaying every tick never catches up, if the follower is no quicker than the leader |

The first commit after a quiet spell is still a step at once, on every depot at the same time. So a fleet with little traffic behaves as before.

Commits that wait for a lost parent are left out of the choice. Otherwise one large stuck commit would have ended ticks for days.

A head that is not on this depot's chain also ends its step. Depots compare only heads, so two that had parted would otherwise learn of it up to 10 s late.

## What the simulator found

- **First steps came too soon.** Two of four weighed nights cost a van 1.54 times one direct delta, against a limit of 1.5, because a step ended while commits were still being fetched. A step now waits a second for those, as it did before ticks.
- **A van's copies of a depot's commits each cost a fetch of a ledger,** since they name ticks that the van has skipped. A `sync` with a busy depot at 600 ms spent 6 s on them. We first guessed that such a ledger is a prefix of mainline's,
  but the van's own late commit lies in the middle. The van now adds the step's lowest commits to the ledger before it, with and without the late ones. With many authors that guess fails, and it fetches as before.

By reading, a follower would also have passed over a ticking leader, since some commit always waits for the next tick. A tick now counts as the leader's work.

**The price:** a device on a tick cannot use a van that skipped it, and a busy depot's devices are nearly always on one.

## What it gains by itself

In simulated time, with two depots and a crew that commits four times a second for 40 s (`tests/ticks_are_not_steps.rs`), both depots are never more than two commits behind.
The vans get under 20 steps, the same on both depots, and the leader has no file but those. Ten busy minutes make under 70 steps, where the old rule made 240.

Each tick still leaves its date, its ledger and its run of the index. Its version is dropped after ten minutes.

## The night of small commits that did not end

It does end. With 15,000 commits of 8 edits from 12 crews, on a machine with a load near 100, the last commit was merged at 38 s. The depot's log gives the commits that it
fetched each second from each carrier, in spans of 5 s:

| Carrier's path | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| 50 ms | 346 | 298 | 106 | | | | |
| 200 ms, 0.5% loss | 163 | 222 | 259 | 106 | | | |
| 600 ms, 1% loss | 38 | 38 | 83 | 114 | 153 | 136 | 180 |

We had allowed 320 a second for the far carrier, from its window of 192 commits. But each commit took about 900 bytes and a request of its own, and a lost packet holds up all behind it.
So the cause was a request for each commit, and the cure is to send commits in runs.
