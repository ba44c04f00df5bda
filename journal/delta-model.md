# The strong model

Figures are from a shared 32-core AMD EPYC virtual machine. Sizes are exact. The same binary's time
varied by up to two times between runs, so only large differences in time mean anything.

This page tells of the first model, which made yes-or-no decisions. Its tokens, priming and audit remain.
[delta-symbols.md](delta-symbols.md) tells what replaced its coder, its tables and its binary values.

## The problem

Patches under zstd cost 0.169 of a scattered day's raw bytes, and its information is 0.089 (see
[delta-keys-and-blocks.md](delta-keys-and-blocks.md)). The gap is 7 minutes of a van's night. The model
must close it without knowing the records, and decode an edit in about 15 µs.

## Tokens, not bytes

A bitwise context mixer over a whole 155-byte value makes 1,240 decisions. At the 50 ns or more that a
mixed decision takes here, that is over 60 µs, so it was not built. Three quarters of those bytes are
unchanged. The model walks the old value by tokens, where "kept" is one decision, and spells only new
words. Its alphabet asks "does the word end?" and "is it a digit?" first, so a digit takes about 5.4
decisions. An edit comes to about 310.

Fields are guessed from punctuation: the last `name:` or `name=`, and the commas since. That serves JSON
and CSV with one rule, and a wrong guess costs only bytes.

Priming codes each old value as an insert beside the one before, with the coder switched off. It needs
no code of its own, but it puts the encoder's choice of sources into the format.

## The steps

Bytes for 10,000 scattered edits, 5,000 JSON edits, 5,000 CSV edits and Cambridge. Steps 1 to 4
landed together as commit 98b08ba.

| Step | Scattered | JSON | CSV | Cambridge |
|---|--:|--:|--:|--:|
| patches under zstd | 299,402 | | | 536,401 |
| 1. first model: up to six contexts, always mixed; 4 MB table | 161,769 | 32,040 | 17,115 | 134,524 |
| 2. the audit; table up to 16 MB; priming scaled to the block | 161,717 | 31,404 | 17,312 | 133,008 |
| 3. far jumps; the place in a long word is found again | 161,661 | 31,398 | 17,251 | 133,401 |
| 4. new prices for sources | 161,669 | 31,476 | 16,647 | 92,012 |
| final: table up to 8 MB | 161,655 | | | 93,646 |

The first model was already at the floor on the reference records. Inserting 5,000 of them costs 303.3
bits each in letters, and the generator draws 302. All later work went to time and to other data.

## Mixing only where it pays

Step 1 decoded in 24 µs an edit, with 153 mixed decisions. Most were digits that no context can
predict. So each first context now keeps an audit of what mixing saved over that context alone. Where that
is under 1/64 of a bit a symbol, it mixes as seldom as one symbol in 23, to notice if things change.

| Final code, side by side | Scattered, bytes | Decode, µs | JSON with random keys, bytes | Decode, µs |
|---|--:|--:|--:|--:|
| always mix (`LONGEST_REST = 0`) | 161,665 | 29 | 86,266 | 25 |
| **audit** | 161,655 | 12 | 85,985 | 20 |

Mixed decisions fell to about 28 an edit. I expected to pay up to 1% in bytes, and it cost nothing:
mixing on noise adds noise, and rested contexts leave room in the table.

## Priming

| Edits | Without, bytes | With | Decode without, µs an edit | With |
|--:|--:|--:|--:|--:|
| 10 | 255 | 196 | 30 | 55 |
| 100 | 1,732 | 1,571 | 26 | 41 |
| 1,000 | 15,566 | 15,281 | in the noise | |
| 10,000 | 162,095 | 161,655 | in the noise | |

I thought that priming would decide the figure at 1,000 edits. It is worth 2% there: the model learns
these records for about 300 bytes. It matters for tiny changes, and for records with a vocabulary (2% on
10,000 JSON edits). On Cambridge it loses 0.3%, because the old edition has other fields. The amount is
in the block, so the policy can change without a new format. It is twice the new values' bytes, up to
16 KiB plus a sixteenth of them.

## The mixer did not matter, and the prices did

Halving or doubling the learning rate, changing its decay four times either way, and changing the
initial weights each moved every size by about half a percent or less. Weights chosen by how often a context
has been seen were there from the start, which may be why.

The rough prices by which the encoder picks a word's source moved Cambridge by 31%. I had given a jump
a bonus of 12 bits when the next token matches after it, and a base price of 3. Cambridge's rings are
often reversed and rotated, with last digits that move. My reading is that the bonus drew the cursor to
the wrong vertex whenever one coordinate happened to be equal, and that the price kept it from the right one.

| Bonus | Base price | Cambridge, bytes |
|--:|--:|--:|
| 20 | 3 | 143,187 |
| 12 | 3 | 133,401 |
| 6 | 3 | 107,373 |
| 4, with other prices retuned | 5 | 114,122 |
| 4, the same | 3 | 99,657 |
| 4, the same | 0 | 93,623 |

The final bonus is 3 and the base price 0. These prices were tuned on Cambridge, so it is not held-out
data. Untuned, it took 134,524 bytes, against 599,342 for `zstd -19 --patch-from`. A search over whole
paths would probably gain more, but priming would make the decoder pay for it too.

A number is sent as a difference only in fields where that has been paying. Among 14 random numbers one
is always close, and naming it costs more than it saves.

## The table

| Slots of 64 bytes | 18,000 scattered, bytes | Best decode, µs | JSON, bytes | Best decode, µs |
|---|--:|--:|--:|--:|
| 2^15 | 281,589 | 8.4 | 32,632 | 10.8 |
| 2^16 | 281,522 | 9.1 | 31,973 | 11.6 |
| 2^18 | 281,444 | 10.1 | 31,476 | 16.2 |

Cache misses are much of what a mixed symbol costs. A full block gets 2^17 slots, and a single edit 2^10.

## Held-out data

Nine shapes were written after step 4 and run once.

| Shape | zstd -19 | Strong, first run | After |
|---|--:|--:|--:|
| log lines | 0.117 | 0.052 | 0.052 |
| XML | 0.117 | 0.016 | 0.016 |
| articles | 0.248 | 0.060 | 0.060 |
| text without spaces | 0.204 | 0.085 | 0.082 |
| JSON with hex blobs | 0.441 | 0.278 | 0.278 |
| tagged varints | 0.460 | 0.185 | 0.186 |
| float vectors | 0.889 | 0.583 | 0.583 |
| bare counters | 0.200 | 0.038 | 0.037 |
| blobs from a pool | 0.120 | **0.215** | 0.005 |

The pool lost to zstd, and the other journal tells the cure. Text without spaces is one long word, and
took 213 µs an edit to spell. Now, once the old word has foretold 8 bytes in a row, one decision
replaces each letter, which halved that. Those two shapes are no longer held out.

All nine are generated. As a check on real text, the sources of the `syn` crate from 2.0.119 to 3.0.16,
keyed by path, cost 0.029 against 0.095 for zstd -19. `Fast` gives 0.031 there, so the model adds little
on long files.
