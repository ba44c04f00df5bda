# One way to choose a depot

A dead depot cost little, and a slow one cost the night. With 30 ms added to each disk call of one depot, a fleet of 3 depots, 6 vans and 360 devices took 263 s in place of 13.
With three of eight depots gone, every later night took twice as long. The rules are in [docs/design/failover.md](../docs/design/failover.md).

## The causes

| What was seen | Why |
|---|---|
| Devices stayed with the slow depot | Only vans had trials. A device left after 60 s without any answer, and slow answers kept coming |
| `/health` said 200 | One probe had to last 8 s |
| A device needed 27 s to connect, with three silent addresses | A round of dials ended only when all had failed. The live depots had refused while the radio was off, and were not asked again until the silent ones timed out after 20 s |
| Lost depots were passed over 4 s apart | Each depot pinged only its leader |
| A device that had its slice missed later work for 25 s | It was waiting for nothing, so only heartbeats showed that its depot had gone |

## Who judges

| Option | Outcome |
|---|---|
| A fixed limit on a depot's write time | Not built. One busy night, or one kind of disk, would send every member away from every depot |
| Members alone, by shorter patience | Not built. When 20,000 devices connect at once all of them wait, and all would dial a second depot |
| Each depot tells the others its delays all the time | Not built. An idle fleet must stay silent, and figures of different ages make false alarms |
| **A depot that is slow asks the others, and members keep their patience as a second line** | Built |

A depot needs six slow probes in a row, or 3 s of them, so one slow sync moves nobody. It needs half of the others to be far quicker.
With only one quicker depot as the test, seven busy depots would all send their members to the eighth.

An overloaded depot tells only some members to go, by a hash of their names. Telling all of them would move the whole crowd back and forth between two depots.

A member's trial is the one that vans had. A device's trial ends as soon as the second depot says that it is sound, because a device has no download to lose.
The wait for the next trial used to start afresh after a move, and now keeps doubling.

## Dialling

Remembering the depot that answered last, and starting there, would never bring a member home. So a member remembers the silent ones, and dials them without waiting for them.
Dialling all eight at once would cost eight handshakes for each member of a crowd.

## Results

Seconds until the last van or device has the whole day. Every replica is a real process behind a link of 2 Mbit/s, and every read is checked.
These are single runs of small fleets, on a 32-core machine with a load of 240 to 390, where a night with no fault took 7 to 16 s.

| Fault | Depots, vans, devices | At `49bbd794` | With these rules | May cost |
|---|---|--:|--:|---|
| Each disk call of the leader takes 30 ms more | 3, 6, 60 | 117 | 9 | 15 s |
| The same with 8 ms, and with 300 ms | 3, 6, 60 | | 12, 8 | 15 s |
| Three depots are lost after 4 s | 8, 8, 16 | 36 | 15 | 10 s |
| They are still down the next night | 8, 8, 16 | 25 | 6 | 2 s |
| They are split off for 15 s, and then lost | 8, 8, 16 | 49 | 34 | 10 s more than the split |

[`larch-sim --peak`](../testing/simulator/README.md#failures-at-the-peak) holds random faults to the last column. The fleet runner does so with real processes:

```sh
larch-fleet --vans 18 --depots 3 --nights 3 --faults none,slow-disk,lose-region --random-slowness --limit-lost-time
```

The runs set a test build against a release build, so differences under 5 s mean nothing.
The build also had pushed slices and runs of commits, and no part was switched off to measure it alone. The logs show which rule acted:

| Night | What acted |
|---|---|
| A slow disk, at 8, 30 and 300 ms | All 22 members of that depot left on its own word. No member's patience ran out. `/health` gave 200 at 8 ms once they had gone, and 503 at the others |
| Three depots lost | Pings. The other five depots passed over all three, and six devices left silent depots |
| The next night | Only the dialling. No member had a trial |
| Split off, then lost | Members moved 5 to 8 s after the loss. Their new depots then needed 10 s more to regain the lost depots' commits, which was not traced |

## What went wrong on the way

- Repeating a slow probe at once broke the simulator's rule that an idle depot tests its disk every 2 s. It is now repeated only while the replica is changing.
- The first rule took four readings in a row, 0.7 s apart. An idle depot probes every 2 s, so two slow syncs were enough, and simulated fleets with uneven disks sent their vans round for ever. It now counts probes.
- A member that left a silent depot by a trial never dialled it, so did not know it for silent. The simulator's next night took 9 s against 6.5.
- The simulator's nights first began with refused dials, which put up to 4.5 s of a member's pause into each, against an allowance of 2 s. Dials now hang until the radios come on.
- Quicker redials let a simulated depot start, give a receipt and be restored within 100 ms, between two looks of the checker of waits. That checker is now told of every start.

## Not done

- **Vans at the seam of a split** still lose a link for the night, as [before](slow-depots-and-splits.md#vans-at-the-seam). A depot now knows when it is on the smaller side, and could hold back
  its steps. By arithmetic a split of 30 s would then cost about 30 s at the seam and not 97, but also 30 s for all the vans of that side. That needs measuring at size.
- **A device's pings** stop 30 s after its link opens, unless it is waiting. Pinging all day would multiply an idle link's bytes by ten.

## Small attachments

One attachment held a link's window until its last piece had started, and uploads went in the order of their making. The smallest now has the window, and a round of uploads
ends early when new attachments appear. What had arrived of a large one stays, so that costs one drained window, at most every 10 s.
A new photo still waited 18 s at first, because an early sample of the rate had queued over ten pieces on a link that carried one a second. Samples now expire, and the window starts slowly.
With over 512 attachments owed, a large one still holds up the later pages.
