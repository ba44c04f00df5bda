# When to relay

**The problem.** With a link to each of three peers, relaying cuts the night to a third. If the three share one
radio it gains nothing, and each van uploads two thirds of the fleet's day for it. Nothing tells a replica which it
has, and a setting would be wrong as soon as the van moved. The figures are simulated, in the units of
`parcels-and-the-swarm.md`, for 40 MB and 6 vans with no loss.

| Rule | Three links, time: 50 ms, 600 ms | One radio, upload: 50 ms, 600 ms |
|---|---|---|
| Never relay while a depot is there (the one-link night) | 1.003, 1.016 | 0.002, 0.002 |
| Always relay (commit 5b89cbb) | 0.346, 0.380 | 0.669, 0.657 |
| **Measure** | 0.346, 0.378 | 0.021, 0.035 |

Measuring costs no time, because in the first second a neighbour has nothing to give.

**The rule.** Measure the depot alone, then let vans send. Each relayed byte earns 0.35, and each byte by which the
depot falls short of its own rate costs 1. On separate links the balance climbs. On one radio it falls, and a debt of
three pieces ends the trial. Either verdict is tested again after 1, 4 and then every 16 minutes. Pieces that no
depot offers are always fetched from vans.

## Loss broke it four times

The first version (54a8f07) was right on clean links at once. At 600 ms with 1% loss it was wrong both ways: on 170 MB,
three links took 0.98 and one radio uploaded 0.19. TCP holds everything behind a lost packet for a round trip and then
delivers it in a burst, so a second's measurement says little. On real nights, first measures of a 239 KB/s link ran
from 69 to 542 KB/s.

| What went wrong | The repair |
|---|---|
| The stall was booked against the vans, and the burst after it to the depot alone, which drifted up to 370 KB/s | The depot's own rate is frozen during a trial |
| A low first measure made one radio look like a gain | A trial that has not clearly paid after 10 s leads to a longer measure |
| Just after vans stopped, the depot measured slow, and they were called back | A verdict is reopened only on 32 pieces |
| One stall in a trial's first second dropped good relays for a minute | No verdict until vans have sent what the depot sends in four stalls |

The last showed first on real nights, where the worst van took 83 s in place of 56. The runner's link stalls for 1.25
to 2 round trips, and our model had stalled for one. With the model corrected, the simulation failed in the same way
(0.93 on 20 MB, now 0.56), and that case is a test. Counting the hearing in round trips still failed for one van in
twelve, because neighbours in slow start send too little to judge. Counting it in relayed bytes worked, and ties the
evidence to what it costs.

## What it still costs

A trial on one radio is a fixed waste. On real nights of 17 MB, the median van uploaded 0.7 MB more than with one link
at 50 ms, 1.2 MB more at 600 ms, and 2.6 MB more at 600 ms with 1% loss. That is 4% to 15% of so short a night, and in
simulation 0.6% to 3% of a full one. On a lossy long link we chose to spend those bytes, since a wrong "no" costs a minute
at a third of the speed.

A trial held each van to four pieces in flight, which cut the waste at 600 ms by a sixth, and which `three-long-links.md` undid. The last section
says how the verdict came to be remembered.

## A depot that stalls is not a shared radio

On a whole day with three links, one van in 75 decided against relays in the first half minute, and ran at one link for the next minute. It had
nothing to give its neighbours, so they fell to two links, and 16 vans ended 30 s late. Its depot was busy with the first steps, and the van was
also trying a second depot over the same link. We did not establish which of the two misled it, and mended both.

| Repair | Result |
|---|---|
| Test a first "no" again after 15 s | One radio uploaded 4.7% of a 40 MB night, over the test's 4%. Not kept |
| Measure afresh when a second depot comes or goes | Kept |
| Repeat one trial in which all links together carried under three quarters of the depot's own rate, since a shared radio stays full | Kept. A depot that stalls for 3 s cost 22 s in simulation, and now costs under 9 |

The next such night had no straggler: the worst van took 222 s, against 253.

On the kernel's own TCP these trials were often wrong. `far-links.md` describes the simpler test that replaced them.

## Asking the kernel in place of a trial

Links that leave by one interface look as if they share a radio. We did not build that rule, because it is wrong both ways. A van with a router in front of three
modems has one interface, and would never relay, which triples its night. A VPN for the depot beside the bare modem is two interfaces on one radio. The source address says no more:
the runner's kernel links give all three devices the same one. Its relays put every link on loopback, with or without `--one-radio`.

## A truer measure

Traces of the wrong verdicts all began alike. The measure ends with the first span that has stopped rising, which on a lossy link is the span with the loss in it. So it read
about 140 KB/s of 250, and under 0.57 of the truth, three even shares of one radio look like a gain. These are simulated nights of 20 MB at 600 ms with 1% loss, seeds 1 to 12. Each row adds to the one above.

| Rule | One radio: worst van's upload, over its download | Three links: worst van's time, over one link's |
|---|---|---|
| Before | 0.36 to 0.67 | 0.44 to 0.47 |
| The measure rises with what the depot sends during the trial | 0.06 to 0.41 | 0.44 to **0.89** |
| **Pieces still on their way can clear the vans, and a depot that slows beside them casts doubt** | 0.06 to 0.19 | 0.44 to 0.49 |

The low measure had been hiding a fault. With a true one, two stalls of the depot in a row condemned good neighbours, in 2 vans of 144. The bytes that cleared them arrived a second
later, so those now count. On 28 further seeds three links took 0.43 to 0.47, both before and after.

A run of spans is charged one round trip, for the burst after a loss. We meant to drop that where the kernel counts packets, and did not: behind a proxy it counts the proxy's bursts.

**On the kernel's TCP it helped much less.** Of four vans on one radio, two measured 180 KB/s of 239 and kept their neighbours for 3 MB, until the doubt. Their links then took so long to grow back that
the second trial had the same low measure, so that trial now waits while the depot is still speeding up. The median van uploaded 9.1 MB before that wait and 8.8 with it, against 4.9 with no neighbours and 10.8 in 6e6a1b9.
An earlier build gave 6.2, so these single runs of 18 MB rank nothing. Such a night ends before a doubted trial can be repeated, and we ran no longer one. With three kernel links, no van of four ever stopped relaying.
Behind the runner's relays, one far van of two lost its neighbours for about ten seconds when its depot's link slowed to a third.

## Remembering

A van restarts every day, and paid for a first trial every night. A verdict is now settled once the depot alone has kept up most of what all links carried. From then on a dip in its rate reopens nothing,
since each night's slow start would be one. What is left of the respite goes to disk, with the neighbours' names and addresses, because the same van in a yard is on another link. Only "no" is kept.
A stale "yes" would save a second, and a stale "no" ends with its respite. In simulation a second night takes under 5 KB from the neighbour, where the first took over 100 KB.
