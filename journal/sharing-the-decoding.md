# Depots share the decoding

## The problem

Every depot decoded every commit of the fleet. For each edit that is a cold read of one leaf and a run of the codec's model: about 34 of a depot's 92 µs in
[the last profile](merging-on-all-cores.md#one-visit-to-each-leaf). With eight depots, seven eighths of that work repeats another depot's.

## The design

A depot passes a large commit on with its old values, under the fast codec. The receiver reads nothing of its own until it merges. It checks the commit against its id, as in any other form.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Is the link fast? | Try it. A fetch that is still going after a second, on a link that brings under 5 MB a second, is dropped and asked for as patches | The link's meter shows only what was offered to it, and patches never fill a fast link. One probe of 900 KB ends within TCP's slow start. A setting would be wrong after a failover to a radio |
| When? | While eight commits or more are on their way to the depot | Otherwise the cores keep up, and a thin link would pay for a trial every time |
| Which commits? | 256 to 100,000 edits, of 4 KiB on average at most | A patch to a large value can be a thousandth of it |
| Who keeps the parcel? | Only the sender, which encodes it once for all the depots that ask | The receivers would keep 630 MB a night that nobody asks them for |

## What it gains by itself

**This build has not been timed.** An earlier prototype, with no test of the link, took a depot on eight cores from 83 µs an edit to 48 to 55, when all commits came decoded. It cost 90 bytes an edit between depots, against 16.
To measure it, compare the depots' µs for an edit in `larch-night --depots 4 --vans 4 --depot-cores 6`.

Why an edit costs twice as much on 32 cores as on 8 is still not known.

## A million replaced values

A second depot's `sync` timed out after 100 s, once the first had replaced a million values with 100 random hex digits each. Publishing that step took 80 s on eight busy cores, and 86% of it was zstd's level 19.

The quick searches take the chance repeats of such bytes at a loss. So they come near the model's size without reaching it, which is just when the encoder tries the best search. Level 19 only wins that loss back, and so does level 1 without short matches:

| 2 MB of random | Level 3 | Level 19 | Level 1, matches of 7 bytes or more |
|---|--:|--:|--:|
| Hex | 1,038,976 | 1,002,401 | 1,000,326 |
| Decimal digits | 973,306 | 851,109 | 849,650 |
| UUIDs | 1,055,272 | 1,024,162 | 1,024,427 |

A stream of over 512 KiB now skips level 19 if that frame is as small as the quick ones, and level 19 gains under 3% over it on a sample of 64 KiB. The same `sync` then took 23 s, in one run on eight cores of a busy machine.

We first meant to predict level 19's size from the sample alone. For decimal digits it gains 7% on 64 KiB and 13% on 2 MB, so that would have cost bytes.
