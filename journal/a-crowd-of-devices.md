# A crowd of devices on one depot

## Problem

Devices had been tested one at a time. A depot is meant to have 2,500. All runs here had the whole fleet on four cores of a machine
that other work kept busy, so times are poor and only shares and orders mean much.

## What 800 and 1,500 devices showed

- The depot spent 63 and 78 ms on each device's night. About 60% was the codec: decoding its commit, its share of the steps, and its delta.
  The fast codec was not tried, since a device's bytes matter more than that.
- The queue for a core was unfair, and first copies stood in it ([V2](bugs/V2-a-crowd-of-devices-starved-each-other.md)).
- An idle device took 3 ms of processor a second, mostly in waking three threads to poll its store. Polling twice a second in place of ten times left 1.6 ms.
- By reading, and not by measurement: each greeting listed and hashed the whole roster twice, and each view walked it to find the depots. A roster now keeps both.
  A join still copies the roster.

The run of 1,500 was stopped before its check, because it overloaded the machine. The largest that was checked had 800.

## Saving up news

A real night is a long run of steps, and nearly each touches every area. A round costs some 400 bytes beside its edits, and the codec starts cold.

- *A growing pause between a device's rounds* would also delay saves by day, when an area in a busy district changes every few seconds.
- *Waiting while the depot has a backlog* tells night from day with no clock. It was chosen: 20,000 edits in the inbox is a rush.

The depot answers `Later` and does not hold the call, since the device could otherwise send no commit meanwhile. A backlog that does not
move for a minute is stuck, and puts nobody off. The rule is tested as a pure function. No run here had a rush long enough to show its gain.

## Heartbeats

Both ends beat every 5 s, at 27 bytes each. Even gaps would have to be 22 s to meet 150 bytes a minute. The depot's are 15 s and the device's 60 s, because only
the device is in a hurry to know. It now leaves a frozen depot after 25 s, where it took 15.

## A depot that is cut off

Moving to a depot with another mainline can strand commits, and their edits are then saved twice. With two depots nobody can tell which one is cut off, so
devices stay. With more, they leave after a minute, and wait twice as long at each move, in case all are apart.

## Bundles

A device's bundle is one round of its link, written down: the same `Ask`, `Offer` and proofs. One thing differs. Files overtake each other, so a reply
also lists the device's commits that merged after the bundle that it answers. Otherwise the device would lay such a commit over a mainline that had corrected it.

## The simulator

Its audit follows each save into a commit through the replica's log, which on a device lists no one else's. Teaching it slices would have touched every check.
Runs with devices write each value once, and judge the end from what each crew saw. That says nothing of undo, reverts or merging by field on a device. The crew model has the first two.

The first rules were wrong twice: a restored copy sends its saves as joins, which can bring back a replaced value, and leaves the key's absence as a side.
Those are excused only for what a restored machine wrote. The search then found [V1](bugs/V1-a-device-waited-for-a-depot-that-could-not-catch-up.md).

## The whole fleet of devices

### 20,000 devices beside 800 vans

```sh
larch-fleet plan ... --vans 800 --depots 8 --devices 20000 --device-edits 5 --device-keys 5000..200000 --van-links 2 \
    --depot-round-trip 20..60 --round-trip 50..600 --congestion steady --keys 50000000 --edits 125 --joining 100 --join-over 120
```

The day is 20,700 commits with 200,000 edits to parcels, or 0.4% of the keys. The median device holds 7,900 keys, so areas are smaller than the 20,000 to a million that Larch is meant for.
Depots have 8 cores, ten vans share three, and 333 devices share four. The columns are one fleet's two nights, at about 019ddf1b, built with no link-time optimisation.

| | No fault | The leader killed at 10 s for 120 s | Aim |
|---|--:|--:|--:|
| Last edit in mainline, s | 75 | 57 | |
| A device after that: 99th percentile, worst, s | **79**, 80 | **36**, 37 | 30 |
| The median device's bytes up and down, KB | 3.4, 4.0 | 3.4, 4.1 | |
| Its bytes beyond 3 KB, over one direct delta | **3.5** | **3.3** | 1.2 |
| A device's peak memory (worst), MB | 68 | 67 | 256 |
| 100 new devices' first copies, beyond what their bytes need: median, 99th percentile, s | **12**, **65** | | 10 |
| A van's night: median, 99th percentile, s | 96, 140 | 95, 128 | |
| The busiest depot's processor, s, and peak memory, GB | 575, 3.1 | 430, 2.9 | |

Bold figures miss their aims. The depots set the time: they took in about 280 to 360 commits a second. In the first night one of them fell a minute behind the rest, with its vans and devices.
These nights are older than the change that makes [followers keep up](a-rush-of-commits.md#a-rush-of-small-commits-measured).
