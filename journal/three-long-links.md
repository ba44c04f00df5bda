# Three long links

**The problem.** At 600 ms with 1% loss, three links took 0.82 of the one-link night, with runs from 34 to 40 s. We logged every
request and piece of the nights in `docs/evidence/night.md`, and drew each link's timeline.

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
