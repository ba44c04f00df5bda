# Three long links

**The problem.** At 600 ms with 1% loss, three links took 0.82 of the one-link night, with runs from 34 to 40 s. We logged every
request and piece of the nights [below](#nights-on-one-machine), and drew each link's timeline.

| What the timelines showed | The repair |
|---|---|
| Four vans in ten wrongly refused their relays for 6 s, and ended 5 s late. A window of four pieces let a neighbour send a third of its rate, and the depot's link ran dry after losses | A trial's window is two round trips of the depot's rate. Stalls are remembered for 64 pieces, not 8 |
| Neighbours began slow start only after the depot had been measured, 4 s in | Each sends a round trip's worth during the first measure |
| The depot's link worked through a deep queue for 2 to 3 s after the others had ended (in simulation) | Room for stalls is capped at 3/4 of a link's part of what is missing |
| Up to 17 pieces a van were asked twice, from peers that were only repairing a loss | Patience is six of that peer's round trips, and four times that while it delivers |
| Each request was a task, and the last ran first. The manifest came a round trip late | Requests are sent before their tasks start. The simulation has one thread, and had never shown it |
| A van that heard two heads at once asked for a route, behind 2 s of pieces | It keeps the last eight heads. We did not measure this alone |

We had guessed that a build had regressed from 0.70. We did not bisect, but one build gave 32 to 37 s by which vans' trials failed, which spans most of that gap.

## The rivals

Simulated downloads of 7.9 MB by 10 vans: the worst van's seconds, as the mean of 5 or 10 seeds. The variants are in commit 7e687b3, behind environment variables.

| Design | Three links, 600 ms | With 1% loss | One radio's upload, over the download: no loss, 1% |
|---|---|---|---|
| Before | 15.5 | 22.2 | 0.11, 0.27 |
| Only the wider trial | 15.5 | 20.4 | 0.15, 0.30 |
| Also warming and a longer memory of stalls | 15.0 | 18.7 | 0.14, 0.37 |
| Also no second trial after a doubted one | 15.0 | 18.7 | 0.14, 0.27 |
| **Kept:** also the cap at the end, and a shorter trial if the depot has not stalled | 15.0 | 17.5 | 0.13, 0.27 |

Room for three stalls in place of two cost 0.8 s under loss. A horizon of 192 or 320 pieces, rarest first, and telling neighbours every 20 ms each gained 0.2 s or less.

## Real nights

The worst van's seconds, at 2256c30 and at 4a839a5, which also has other changes. A single figure is one run.

| Night | Before | After |
|---|---|---|
| Three links, 600 ms, 1% loss | 32.3 to 36.9 | 27.7 to 28.6 |
| The same with 25 vans of 2,000 edits | 41.6 | 28.7 |
| The same with 4 vans of 12,500 edits | 36.6 | 34.5 |
| The same with 10 vans on one radio | 48.0 to 49.0 | 46.5 to 48.1 |
| Scattered, 10 vans of 8,000 edits, 50 to 600 ms, three links | 10.9 to 13.0 | 10.7 to 11.7 |

**One radio pays for it.** Its wire ratio at 600 ms rose from 1.07 to 1.09, and with loss from 1.20 to 1.26 (one run each of the last build).
That is a fixed 0.2 to 0.7 MB a van. It was 1.15 and 1.29 while we counted a link's warming from its manifest.

## What is left

- **The start.** A van sends its first piece after five round trips, where TCP and TLS need two, and its first download costs one more than it must.
  Pushing would save about 2 s at 600 ms, and needs a new protocol number. We built an offer that goes before the depot's `Hello`, and dropped it:
  a van seals its day only once a depot has said that it was not restored, so there was nothing to offer.
- **The upload.** Sending a third of the commits first, each over three links, could save 2 s at 50 ms. It costs two thirds of a commit more in each
  direction, harms a shared radio before any trial has run, and gains almost nothing when a commit is an 800th of the day. Not built.
- **A fast shared radio** on a long link is taken for separate links, before and after: at 6 Mbit/s and 600 ms a simulated van uploads 0.6 of its
  download. Probably its first measure falls within slow start.

## Nights on one machine

Figures from [the stand-in fleet](../testing/fleet/README.md), which also defines them, on one virtual machine with 32 AMD EPYC cores.
Every night passed its checks against the model. Larger fleets on separate machines are in [capacity](../docs/evidence/night.md).

### A full day's bytes on three links

Each of 45 vans has a link to a depot and to two neighbours, all [shaped by the kernel](../testing/fleet/README.md#kernel-links) to 2 Mbit/s. The day is 800,000 random values,
which is about as many bytes as 8 million edits to parcels. Every replica also runs `gc` every 15 s.

```sh
sudo larch-fleet --vans 45 --depots 3 --depot-round-trip 20..60 --van-links 2 --kernel-links --queue 100 \
    --paths 50,200:0.5,600:1 --workload opaque --keys 2000000 --edits 17778 --gc-every 15
```

Each column is one run. The replicas were on a disk in memory, and the fleet had priority over other work on a busy machine. Bytes include packet headers.

| | 0.1 (cd4d6d8) | 06c86d3 | f41c464 | f41c464, the leader paused | f41c464, five vans unplugged | 7eaa580, the depots split |
|---|--:|--:|--:|--:|--:|--:|
| Night: median, **worst**, s | 234, **270** | 219, **231** | 221, **232** | 225, **238** | 230, **268** | 222, **322** |
| The worst over what its bytes need | 1.50 | 1.14 | 1.17 | 1.18 | 1.33 | 1.62 |
| Median at 50, 200 and 600 ms, s | 229, 217, 255 | 216, 221, 230 | 218, 222, 231 | 224, 225, 233 | 223, 224, 236 | 217, 219, 230 |
| Last edit in mainline, s | 24 | 31 | 28 | 34 | 26 | 54 |
| The median van's download, MB | 136 | 150 | 147 | 150 | 150 | 148 |
| A van's processor (median), s, and peak memory (worst), MB | 15, 342 | 21, 354 | 17, 361 | 21, 375 | 20, 387 | 21, 353 |

**The aim of 1.1 is missed.** From the 30th second on, the links at every distance are about 0.98 full. The loss is at the start: so few vans must each upload 3 MB,
and nothing comes down for 14 s. In a fleet of 800, each would upload a twentieth of that.

The day touches 40% of the keys and leaves 110,000 conflicts. Each has a base to send, which is why the download is 8 to 10% larger than 0.1's. A real day touches 0.4%.

Faults last 30 s (`--faults`), from the 15th second for depots and from the 60th for vans. Against f41c464's night with no fault:

| Fault | Who | Seconds lost | Aim |
|---|---|--:|--:|
| Vans unplugged | Those vans | 31 to **42** | 35 |
| | Their neighbours | 9 to **17** | 15 |
| | The others | up to **9** | 5 |
| Leader paused | Any van | up to **10** | 5 |
| Depots split three ways, each with its vans | The six vans with a neighbour on another side | **86 to 97** | 35 |
| | Their other neighbours | 0 to **26** | 15 |
| | The others | up to 4 | 5 |

Each side of a split makes its own steps. Those six vans download no more bytes than the rest, but one of their neighbours takes other steps, and so has no pieces for them.

### Sixty vans, a yard, and vans that arrive over time

These fleets shared six cores with other work, on a machine whose load was 130 to 220. Each row is one run, of about 0993e13c with no link-time optimisation.
They are far smaller than a real night, so they show that these shapes work, and say little about the aims.

```sh
sudo larch-fleet --vans 60 --depots 2 --van-links 2 --rate 0.5 --kernel-links --queue 100 \
    --paths 50,200:0.5,600:1 --workload opaque --keys 130000 --edits 1000
sudo larch-fleet --vans 25 --yard 25 --kernel-links --queue 100 --paths 200:0.5 --workload opaque --keys 300000 --edits 4000
```

| Fleet | Links, Mbit/s | A van's download, MB | Last edit in mainline, s | Night: median, worst, s | For comparison |
|---|--:|--:|--:|--:|---|
| 60 vans with three links | 0.5 | 11.5 | 9 | 74, 80 | 1.30 times what its bytes need. The aim is 1.1 |
| The same, with 150,000 keys | 2 | 11.4 | 38 | 50, 53 | 3.5 times, with too few cores to keep up |
| A yard of 25 | 0.5 | 18.7 | 18 | 41, 42 | One link alone needs 300 s, and all 25 together 12 |
| The same | 2 | 18.9 | 7 | 34, 35 | 75 s and 3 s, again with too few cores |

The runner itself was late by 2 to 5 s in all but the first row.

```sh
larch-fleet --vans 24 --depots 2 --van-links 2 --congestion steady --paths 50,200:0.5,600:1 \
    --keys 6000000 --edits 1000 --arrive-over 200
```

| 24 vans arrive | The night's end after the last arrival, s | A van's writes: median, worst, MB |
|---|--:|--:|
| All at once | 15 | 110, 124 |
| Over 200 s | 9 | 120, 132 |

At this size, arriving over time makes the last van's night no longer, and adds less than a tenth to a van's writes.
[The journal](nights-of-the-first-release.md) has other small nights, which were run only with 0.1.
