# Outlines, estimates and patterns: methods 5 and 6

Sizes are exact, and come from the rows of the `table` example. "0.1" is the codec of cd4d6d8 on the same change.

## The problem

Once the links are full, only fewer bytes shorten the night. Real parcels cost 6.9 bytes an edit as JSON and 24 as WKB,
though almost nothing in them had changed. Between Cambridge's two editions a ring is often reversed, starts at another
corner, and has every corner moved in its last digit. The text model paid to find each number again. The binary model saw
only noise, since a step in the sixth decimal rewrites half of a double, and lost to zstd.

## A general model is no help

zpaq 7.15 at `-m57` is a strong bytewise context mixer. Its figure is the size of the old records followed by the new,
less that of the old alone, each record after its key. It must find which keys changed by itself, as Larch must, and is not told of deletes.

| Bytes | zpaq | 0.1 | Now |
|---|--:|--:|--:|
| scattered | 211,094 | 161,670 | 161,706 |
| text | 182,296 | 162,308 | 162,358 |
| JSON | 102,502 | 62,054 | 62,172 |
| assessments as JSON | 239,695 | 112,606 | 94,247 |
| deeds as CSV | 168,074 | 105,315 | 91,730 |
| Cambridge | 287,268 | 91,125 | 27,050 |
| held out: features | 189,097 | 121,520 | 116,523 |
| held out: titles | 207,213 | 117,596 | 111,716 |

0.1 was already well ahead of it. What was left was structure that no model of bytes can see.

## Paths come out of the value

The choice was between teaching both models about rings, or taking the rings out first. Only the second was built, since
it serves every notation with one model. A value becomes *paths* of integers and a *frame*, which goes to the text or
binary model as before. No format is parsed. In text, a path is a run of decimals whose separators repeat. In binary, it
is a run of plausible floats. The writer checks that the parts give the value back, and sends it whole if they do not.
The same resurveyed town costs 1.35 bytes a lot in five notations, or 1.41 with an area beside it, where 0.1 took from 3.8 to 27.

Each vertex names a lead: the next old vertex, another old one, an edge that an earlier ring had, or a new edge. The atlas
remembers where each old vertex went, so a corner that four lots share is paid for once. The old ring's winding foretells
whether the new one runs backwards. The first run, before any tuning, gave 2.20 bytes an edit on Cambridge (commit afacc22).
The final prices give 2.06, so that figure is tuned, by 6%.

Bits an edit in that first run:

| | Cambridge as WKB | Assessments as JSON |
|---|--:|--:|
| which keys, and how | 0.1 | 5.8 |
| moved vertices | 6.4 | 12.5 |
| new edges | 1.4 | 19.5 |
| leads, first vertex, direction | 4.6 | 1.1 |
| spelled words and numbers | | 25.6 |
| which fields, and differences | | 10.7 |

Cambridge's coordinates lie on a grid about nine units wide. Counting an edge in known grid lines took a restored edition from
12.8 to 11.4 bytes a record. It is the one part that only such data profits from, and it makes that decoding slower than 0.1's.

## Numbers that follow from others

Cambridge's `LOC_ID` is the centroid in another projection. An area follows from a ring, and a total from its parts. One
mechanism covers them: each numeric field is fitted as a linear function of the outline's measures, its own old value
and the numbers before it. A fit is made afresh from the last 192 samples, with wild ones weighted down. A running
fit was not built, because an early outlier would stay in it. All of Cambridge's properties now cost 0.6 byte an edit.

At first a fit was used once it led the plain guesses by 1.5 bits. Counters then flipped between two ways of being sent, and
plain JSON grew by 0.9%. At 2.5 bits it grows by 0.2%.

## What the base holds elsewhere

| Bytes | 0.1 | Now | By |
|---|--:|--:|---|
| 100,000 records moved, with their keys in their values | 3,809,095 | 689 | a pattern: the deleted value that shares the most rare runs of bytes |
| 100,000 records copied | 3,793,406 | 153 | probing the base at even spaces |
| a million records moved to lower keys | 37,933,326 | 2,201 | the same |
| 5,000 records that pass on a part | 501,400 | 24,769 | zstd after the block's old values |
| blobs from a pool of 6 MB, imported | 8,979,052 | 6,099,817 | a reach of 64 MiB in a chain, not 8 |

Only deleted values are indexed for patterns. Indexing every old value would put a dozen hash inserts an edit on the
encoder's one serial stage. With patterns sought before the probes, the million took 4.7 MB: chance patterns broke up the run.

With the old keys among the old values, the passed-on parts took 36,974 bytes, half as much again as plain zstd.
The rows hold no keys, so old and new drifted apart and each match needed a new offset.

Level 19 over the whole 64 MiB was stopped after minutes. Level 3 with long-distance matching finds what lies that far back.
Running level 19 on both layouts made hexadecimal blobs five times as slow to encode, and running it on one alone made 4 KB
reports 8% larger. Now its gain on the columns predicts whether the rows have a chance.
Those reports show the price of staying with zstd: they are 8% smaller than in 0.1 and a hundred times as quick to decode, but
take five times as long to encode, and are still 1% over zstd, which sees the whole change at once. On a small change that is a loss of time.

## What failed

None of these was kept, and they were tried as uncommitted changes.

| Tried | Result |
|---|---|
| Priming on as many old bytes as there are new ones | Under 1.5% on land records and 3% on prose, for up to four times the decoding |
| Eight times the counts table | Up to 1% on records and 5% on prose, for 16 MB a thread |
| Both | Up to 4% on records, and 11% on prose. That bounds what a dictionary of words could give, so none was built |
| The previous field's value as a context for a word | Up to 0.35% *larger*. The echo already finds fields that go together |
| Spelling a short word when its source matches only by chance, by measured costs | From 1% smaller to 1% larger, with a cost on every symbol |
| Other contexts for an edge's length | Within 0.2%. Only the last edge's bearing helped, by 1.4% on a restored edition |

Taking `<tag>` as a field's name did work: 8% on land records as GML.

## Time

Microseconds of processor time to decode an edit, with the two codecs taking turns in one process. The machine was overloaded:
0.1 took 6.1 on scattered edits when it was quieter. No idle machine was measured.

| Median of three, and the range | 0.1 | Now |
|---|--:|--:|
| scattered | 13.5 (13.1 to 14.0) | 14.6 (14.6 to 15.3) |
| wkb | 38 (33 to 50) | 15 (13 to 19) |
| Cambridge | 28 (27 to 32) | 28 (26 to 30) |
| held out: features | 32 (31 to 33) | 29 (27 to 34) |
| held out: titles | 33 (33 to 60) | 40 (28 to 43) |

Encoding scattered edits went from 17 to 20, for the searches that find nothing there.

## The miss

[delta-vocabularies.md](delta-vocabularies.md) tells of a later attempt on it.

The aim for text records like parcels was 0.87 of 0.1's bytes. The three such shapes that I wrote and tuned on came to 0.81 to 0.87.
Two others, written apart from this work, were run once, after the model was fixed. Only their formats' names were known.

| Held out | 0.1 | Now | Ratio |
|---|--:|--:|--:|
| GeoJSON features | 121,520 | 116,523 | 0.96 |
| XML titles | 117,596 | 111,716 | 0.95 |

My own shapes flattered the work: they are rich in outlines and derived numbers. Where the bytes are names, dates and the
choice of keys, everything above says that 0.1 was within a few percent of what a model can do. The reference parcels
did not move at all, since they were at their information.

A range that is deleted in one change and restored in a later one is still sent again, at 0.50 of 0.1's bytes for Cambridge
and 1.0 for the reference parcels. The codec sees one base. Only a base from before the deletion can do better.
