# Where GeoJSON, long outlines and a founding import spend their time

## A van's night of GeoJSON

**Problem.** An edit to a GeoJSON feature cost a van about 115 µs, twice a parcel's. We expected the model of geometry to be the cause. It is not.
These are shares of the samples of `apply_cost`, for 32,000 edits among 8 million cold features, on a busy machine and without link-time optimisation.

| | Share |
|---|--:|
| Packing the new leaves: taking numbers apart, and zstd | 23% |
| The kernel: reads, writes and page faults | 21% |
| The model of text, for the properties | 16% |
| Unpacking the old leaves | 12% |
| The model of geometry, with finding the outlines | 7% |

No template fits such a leaf, so all of it goes through zstd again for one edit. Half of zstd's time there builds its tables.

**Done,** with the same bytes as before: numbers are taken apart in buffers of fixed size, a fit sums its twelve columns in one pass, and the encoder no longer spells each value a second time.
The first went from 5.3% of the samples to 3.8%. The others are each within the noise of a profile.

**Not done.** Reusing a leaf's compressed skeleton needs a new packing, since the skeleton holds the offsets, which move with any change of length. We put its gain at under a tenth.
A quicker packing would make the store larger. So an aim of 70 µs is out of reach of the codec alone.

## Long outlines

A device took 37.6 s of processor to encode 22 MB of outlines of 15,000 points, which 2 Mbit/s carries in 14.6 s. Values of over 32 KiB bypass the model, so every rival method gave zstd's slowest search the same bytes.
That search gains so much on digits that the quick ones counted as unable to judge, and all the rivals ran.

A block of over 1 MiB that is mostly such values now lets the quick searches choose one method. The same outlines then took 18.2 s, and 23.0 on a machine with five times as much work as cores. The bytes stayed within 0.01%.
Leaving the slow search out altogether was the other option. It was not taken, since a step's bytes go to 800 vans.

## The founding import

One thread fed the tree's writer, and had about 0.3 of the 0.47 µs that a row took at full size. A quarter of that was three joins with streams of deletions, which are empty on an empty branch, and another quarter was unpacking sorted rows.
A first import now skips the joins and unpacks on a second thread, and `larch` enlarges its input pipe. For 6 million rows, the samples of the main thread, which also reads the input, fell from 2,760 and 2,940 to 1,770 and 1,790.
The time of a whole import was not measured on an idle machine, and on a busy one no gain showed. So the aim of half the time is not shown.
