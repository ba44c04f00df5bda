# Vans that fall behind, and yards

**The problem.** After a tenth of 800 vans were cut off for 30 s, links between near vans fell from 0.95 full to 0.65, and stayed
there. At 600 ms with 1% loss they were 0.8 full, and 0.4 for the first 20 s. And a yard of 25 vans did not share at all.

Figures are simulated unless they say otherwise (`parcel_nights`, see `docs/design/pieces.md`). Each is one seeded run, which repeats exactly.

## One late van slowed the whole ring

A van chose pieces within a horizon that began at its own first missing piece. After 30 s away it was 700 pieces behind, and the horizon
was 96 to 320. So it asked its depot for pieces that both neighbours had already, and had nothing to give them. They fell behind
in their turn, and starved theirs.

Now the depot's horizon begins at the first piece that **no neighbour** has. Seconds for a ring of 12 and 90 MB, by distance from the van that was cut off, on the worse side:

| | It | 1 | 2 | 3 | 6 | With no outage |
|---|--:|--:|--:|--:|--:|--:|
| 0.1, 50 ms | 152 | 151 | 150 | 147 | 141 | 123 to 125 |
| **Now** | 152 | 141 | 131 | 127 | 124 | 123 to 125 |
| 0.1, 600 ms, 1% loss | 167 | 164 | 157 | 149 | 136 | 132 to 136 |
| **Now** | 165 | 149 | 141 | 139 | 131 | 129 to 132 |

A neighbour must lose 10 s, for a third of its links, and loses 17. We did not find the other seven. Pieces are not left to a neighbour that is under a quarter
of the depot's speed, since the first bytes would wait for it while later ones piled up unapplied.

The rivals are in commit c1c4524, behind `LARCH_RIVAL`. These are the worst van's seconds at 600 ms with loss, and no outage:

| Rival | Seconds | Verdict |
|---|--:|---|
| Only the new horizon | 136 | |
| Always relay, with no test for a shared radio | 132 | The ceiling for any such test |
| That, asking a van first for what only it has | 132 | No gain, for the second time |
| That, with twice the horizon | 131 | Not worth holding back 20 MB from being applied |
| That, with the deepest window all the time in place of the wider horizon | 132 | No gain, and 2 s worse for neighbours in an outage |

We had guessed that the test for a shared radio caused the slow first 20 s. It does not: always relaying leaves them at 0.64 too, and at 0.72 with no loss. A piece must
come from the depot, through slow start, before a second slow start can begin between vans. Pushing pieces would save one round trip of
those 5.6 s, by our count, so we did not build it. The four seconds that the test did cost came later, when it was repeated after a minute.

## An account in place of trials: built, and lost

Trials have phases, doubts and terms. The rival (commit 7aa8546) measured the depot once, paid relayed bytes into an account and drew the
depot's shortfall out of it, and tried again only after 100 times the bytes that a failure had cost. It had no timers. We tried about 25 settings of it. At 600 ms with 1% loss:

| First measure of the depot | Three links: time, over one link's | One radio: worst van's upload, over its download |
|---|--:|--:|
| 0.1's trials | 0.41 to 0.42 (25 MB) | 0.15 to 0.39 (15 MB) |
| Short, and biased low | 0.41 to 0.43 | 0.36 to 0.65 |
| Short, and checked later against the total | 0.42 to 0.47 | 0.09 to 0.63 (30 MB) |
| Four round trips' bytes | 0.46 to 0.47 (30 MB) | 0.07 to 0.09 (20 MB) |

Everything turns on that measure. In its first three seconds, a link of 250 KB/s showed anything from 103 to 467. On a radio the depot keeps about 110 beside two
vans, so a low measure looks exactly like separate links, and with no timer it was never corrected. A measure long enough to be right idles two links
for about 6 s, on every van that does have three. Vans on three links are the main case, and a wrong "yes" costs only bytes, so trials stay.
Keeping a long measure from one night to the next would escape the choice. That is not built.

The account did show a fault in the trials. At 0.25 Mbit/s it took 0.38 of one link's time and they took 0.53, because "16 pieces of credit within 10 s" assumed 2 Mbit/s.
Their times now stretch to a number of pieces, which gives 0.38 too, and cuts such a radio's upload from 0.12 to 0.08.

Links that clearly gain now skip the test after the first minute. We first called a gain clear at twice the depot's measured rate. That measure can be half the truth, so on
80 MB one van of a lossy radio relayed all night (0.67, against 0.1's 0.09). It is now 1.5 times the depot's *peak*. Three such radios give 0.04, 0.10 and 0.34, where 0.1 gave
0.05, 0.10 and 0.09, so this still costs a radio something. At 1.8 times, hardly any van on three lossy links skipped the test.

## Yards

Shares already split pieces between any number of neighbours. But a van with over eight of them took itself for a depot, and asked none. It now trades with
every van that has announced a share, and the horizon grows with their number. 25 vans fetch 30 MB in 7 s, where they took 120. The bytes need 5.

Discovery uses `mdns-sd`, which needs no daemon on the van. Names are random, so an announcement tells a listener nothing about the crew, and of each pair the
name that sorts first dials. The interface must be named because a van's other interfaces are paid for by the byte, or are not its own network.

With real processes and the kernel's shaping (`larch-fleet --kernel-links --vans 12 --yard 12 --workload opaque --keys 300000 --edits 8000`, one run each on a
busy machine, with a third of the keys edited), the worst van took 19.7 s, against 75.7 s with 0.1. The last edit reached mainline after 11 and 9 s.

## What real links did not show

Short nights on the kernel's links at 600 ms with 1% loss (`--kernel-links --vans 6 --van-links 2 --paths 600:1 --workload opaque --keys 600000 --edits 10000`) show no gain.
The worst van took 57.9 and 60.4 s, and 54.4 and 50.5 s with 0.1. With the new horizon and windows switched off in the same build, they took 57.7 and 64.3 s, so they are
not the cause. That build was not a release build, 0.1's was, and the machine's load was over 100 on 32 cores. All of these are over three times what their 10 MB need, far worse than the simulation, for reasons that `far-links.md` gives.

## Cuts

A closed link was forgotten at once, together with answers that had arrived and were still waiting for their tasks. A dropped fetch did the same. The faster the link, the more
were waiting. Both now linger until those pieces are stored. What remains is the piece that was cut in two: 16 KB of every 200 on average, and 1.09 times in all.

## One wrong verdict for the rest of the night

In a night of 745 vans on separate machines, twelve vans at 600 ms with 1% loss stopped sharing at about 120 s, and had not finished at 420 s.
By reading, each had served a term with its neighbours, failed the hasty trial that follows, and was then switched off for the next term's
length: 240 s. The count of terms did not tell terms of gain from terms without. Now a failure after a term of gain leads to a careful
measure and a second trial, and the terms start again from the shortest. The cause was not confirmed from a trace.
