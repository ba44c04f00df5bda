# Why far links stayed half empty

**The problem.** In the night of 745 vans, those at 600 ms with 1% loss each way filled 0.13, 0.39, 0.37, 0.51 and 0.64 of their three links in
the first five 10 s, and 0.78 after 100 s. The simulated links never showed it, so we had been tuning the swarm against the wrong TCP.

**How we found it.** We ran six such vans on kernel links and read `ss -ti` in each one's namespace twice a second. Two things stood out.

- **BBR never left its start-up.** It leaves after three rounds without growth, but does not count a round in which the sender had a pause. Until then it
  paces at 2.89 times the rate that it has seen. One link between vans was still there after 20 s of data, and had resent 780 packets to deliver 1,400. The queue
  dropped resends too, so nothing could be read for 3 to 5 s. That starved the swarm's requests, which made the next pause.
- **BBR stops every 10 s to time the path.** It falls to four packets, waits for the path to drain, and then waits a round trip more. That is
  meant to cost 2%. At 600 ms it is 1.2 s in 11.

## Governing the kernel's BBR

A program can cap a socket's pace, and can restart BBR by choosing another controller and then BBR again. The window and the shortest round trip
outlast that, and the 10 s start again. One bare download at 2 Mbit/s, 600 ms and 1%, from 20 to 60 s, as the mean of two or three seeds. Headers leave at most 0.96.

| Rival | One way | Both ways | Packets resent, one way |
|---|--:|--:|--:|
| BBR left alone | 0.83 to 0.85 | 0.80 | 6% |
| Cap its start-up only | 0.86 | 0.80 | 3% |
| Restart it every 9 s, with no cap | 0.94 | 0.89 | 22% |
| **Restart it, and cap it a little over the best rate delivered** | 0.96 | 0.89 | 3% |

Both ways, acknowledgements take the rest. These rivals were a script on plain sockets, which we did not keep.

The cap must let a link speed up. It rises by twice as much again as the last rise paid, so a link that became four times as fast was 0.86 full over
the next 40 s with 10% of headroom, and 0.47 with 4%. BBR alone gave 0.51. We kept 6%.

A restart keeps the old shortest round trip, and BBR sizes its window from that. Beside a CUBIC download with 1 s of queue, that cut our share from 0.43 to 0.27,
and a path that really grew longer would starve. So BBR is restarted only if the round trip has lately been near its shortest. `tcp-or-quic.md` has the other cases.

## The swarm, on real TCP

For these figures the swarm ran alone, with no store, on the kernel's TCP between network namespaces, in a rig that we did not keep. Rings of 10 to 16 vans fetch 45 MB at 600 ms
and 1%, in parcels that appear from 3 s on. The bytes need 65.5 s. Each row is one or two runs on a busy machine, and adds to the one above.

| Design | Worst van, s | Links between vans, once settled |
|---|--:|--:|
| Before (6e6a1b9) | 101 | 0.75 |
| The governor, and windows of four round trips from the link's meter | 83 to 85 | 0.89 |
| Five round trips, and a new link expected to match the depot's | 85 | 0.86 |
| **A van whose share has run out takes the earliest piece that nobody near has** | 79 to 82 | 0.96 |

- **The window.** Three round trips gave 0.81, and six gave 0.94 until the horizon ran out. An answer took 3 to 4 s, since a request and its answer each
  meet a lost packet more often than not. Once the last row was in, four did as well as five, and stay.
- **The front, not the back.** A van used to help with its neighbours' shares from the far end, so as not to collide with them. But a piece that is still
  missing at the front is one whose owner is several vans away, and fetching it serves both neighbours. In a yard every van would take the same one, so there the order of claims still counts.
- **The horizon** of 320 pieces was too short for such windows. It is now up to 640, and shrinks towards the end, when it would leave that much to apply.
- **A van that returns** takes what any neighbour lacks, once nothing is left that all of them lack. After a cut of 30 s its neighbours lost 11 to 14 s at 50 and 200 ms, against the far side of the ring,
  and 12 to 15 at 600 ms. Without that rule they lost 12 to 15, and 17 to 20. It lost 27 to 33 s itself. The simulated links show no such gain.

A whole day of 130 MB, for 12 vans in the same rig, one run each. The bytes need 189 s, and 3 s pass before the first parcel exists.

| | Worst van, s | Three links: 1st 10 s | 2nd | 3rd | 4th | 10th |
|---|--:|--:|--:|--:|--:|--:|
| Before | 242 | 0.22 | 0.58 | 0.70 | 0.79 | 0.83 |
| **Now** | 207 | 0.17 | 0.84 | 0.96 | 0.96 | 0.98 |

With 24 vans, c64a569 also took 207 s. A later build took 243 s beside the old one's 284, while many rigs ran at once on an overloaded machine and the links of both dipped together.
With real processes, 15 vans of which ten were far took 52 s against 58, for 22 MB each that existed only from 7 to 17 s on.

## One estimator

The swarm had its own rates, with allowances for stalls. It now asks the link's meter for two numbers: the bytes of the last few round trips, and the best
speed lately kept up. The governor does keep a rate of its own, since only the sender's kernel knows what has been delivered.

## The test for a shared radio

On real TCP the first measure of a 239 KB/s link ran from 99 to 236, and vans on one radio uploaded 0.42 of their download. Bytes become readable in bursts,
but packets arrive evenly, and the kernel counts them. The test now uses that count where there is one, waits until the depot's rate has stopped rising, and drops
the glances, the windows for trials and the repeat after a minute. At 50 ms it measures 238 to 239. At 600 ms it measures 110 to 240, because a lost packet halts TCP's growth for a round and looks like the top.

What went wrong on the way:

- Where packets cannot be counted, as behind a proxy, a burst was booked as the depot's rate, and one simulated night in 24 lost half its speed. The span that last rose is now left out,
  a debt must last two spans, and vans are never blamed for more than they carried. In 32 nights the worst is 0.52 of one link's time, against a median of 0.47. The old test gave 0.53 and 0.46.
- With 15 rigs on an overloaded machine, one van ran on one link for the rest of its night, probably because every link slowed at once. So neighbours that have once added speed get another trial within seconds.
- We expected a radio to be shared equally. The link that came first keeps about 0.7 of it for most of a minute, and takes as long to grow back. So a later measure of the depot is no better than the first.

**It is no cheaper on one radio than it was.** With real processes at 50 ms (`larch-fleet --kernel-links --one-radio --van-links 2 --paths 50 --vans 10 --keys 400000 --edits 10000 --workload opaque`, one run each) the
median van uploaded 3.6 MB against 3.3, of which 1.7 is its own commit and about 0.6 acknowledgements. In the rig at 600 ms with loss, vans uploaded 0.32 of 20 MB, and on the simulated links the worst van got worse, from 0.33 to 0.55. A wrong "yes" costs only bytes, so we leaned that way.

## The start

A far van still loses about 10 s after the first step exists: one slow start from the depot, the measure, and a second slow start between vans. TCP's
first window cannot be set by a program. Taking two pieces from each neighbour during the measure, and waiting for a second level span (both in 1cfe0b0), made a radio's
trial surer, and cost three links about a second. Both went.

Pushing a parcel's first piece saves one round trip, 0.6 s in simulation. One piece is enough, since an idle link sends no more in that time. Only a parcel that is newer than the link
is pushed. A download that is cut every 200 KB would otherwise pay a sixth more.

A real night showed one more gap, which no rig did. A van set aside a step that looked like its own work, and fetched it last when the guess failed, so nothing could be applied for 25 s of a 58 s night.

## Wake-ups

A van on three links woke for each of 500 packets a second, though nothing can be read until a TLS record of eleven is whole. The socket's low-water mark now follows the
record. In the rig, where carrying the packets is most of the work, that saved 6% of all processor time. It also slowed TCP's start by about a second, so it begins only after a link's first records.
A link slower than a record a second is left as it was, so that it does not seem silent.
