# A vocabulary for each field

Sizes are exact. Times are from a 32-core virtual machine with a load of about 100, where the same binary varied by half between runs.

## The problem

Land records that the model was not tuned to took 0.95 of 0.1's bytes, against an aim of 0.87, and decoding competes for a van's
processor. I summed bits and symbols in the range coder, by field, on the shapes that may be tuned to.

| Assessments as JSON, for each edit | Bits | Symbols | Of those, mixed |
|---|--:|--:|--:|
| which key, and how | 5.8 | 2.9 | 0.6 |
| the outline | 33.4 | 18.2 | 4.7 |
| letters of the owner and the crew | 12.1 | 23.7 | 18.5 |
| all | 75 | 104 | 35 |

Where I could work out a field's information from its generator, as for the keys and the dates, the model was within about 2% of it. So
there were few bytes to find. But over half of the mixing, which is the slowest step, went on spelling names that had come before.

## What was built

A field lists its words. A listed word is one of 14 favourites, whose symbol has contexts, or the word that last followed the one before,
or is drawn by its weight from a Fenwick tree. Kept and replaced words are listed too, so every old value primes the list for one hash lookup.

The last attempt had bounded a dictionary's gain by priming more and enlarging the table, and built none. That bound was about right for
bytes. It overlooked that a dictionary gets there in less time, not more.

| Bytes | Spelled | A list for each of a phrase's first three words | One list for a whole phrase | As landed, with followers |
|---|--:|--:|--:|--:|
| scattered | 161,706 | 161,852 | 161,852 | 161,858 |
| text | 162,358 | 162,138 | 145,946 | 146,035 |
| deeds as CSV | 91,730 | 90,920 | 90,560 | 90,557 |
| articles | 887,129 | 890,694 | 839,806 | 839,928 |
| Debian's package index, a sixth of it inserted | 188,998 | 185,168 | 181,008 | 180,279 |
| this project's docs, every other paragraph inserted | 84,966 | 85,877 | 86,156 | 86,028 |

The last two rows are real text, added because generated words are drawn independently and flatter a list. Real prose loses 1%. Followers were kept
for the package index alone: real records have fields that go together, and the generators have few.

An old value adds at most 4 to a word's weight. No cap gave 0.1% less here, but the generators draw old and new words alike, and a field such as
"edited by" does not.

Reports of 4 KB gained nothing at first. Each line has an id before a colon, which was taken for a field's name, so the lists ran out within a
few values. With one field after any id they take 342,877 bytes, where zstd had won at 418,611. Encoding fell from about 5,000 µs an edit to 740, and
decoding rose from 11 to about 300. The link needs 690 µs for such an edit, so that is a gain on four cores.

## What was not kept

| Tried, as uncommitted changes | Bytes | Time |
|---|---|---|
| A quarter of the priming | Up to 1% more | Within the noise |
| Resting a context sooner | Up to 1.7% more | The same |
| Fitting estimates less often | 0.5% more on Cambridge | The same |
| A quarter of the counts table | Up to 3.5% more | The same |
| Taking a listed word even where the echo or the field's last word has it | From 1% less to 2% more | Not timed |

## Random values

A reader searched every old value for outlines while priming, since random ones never used up its allowance. Counting only modelled new values
fixed the test case and not the fleet: one random value in a thousand does not look random, which was allowance enough. Now every value that is
searched uses it up. Decoding went from 5 µs an edit to 2.

## The result

The two held-out shapes were run after the lists were fixed. Times are medians of three, with the two builds side by side.

| Held out | 0.1, bytes | Before | Now | Now, over 0.1 | Decoding before, µs | Now |
|---|--:|--:|--:|--:|--:|--:|
| GeoJSON features | 121,520 | 116,523 | 114,526 | 0.94 | 23 (18 to 27) | 20 (18 to 22) |
| XML titles | 117,596 | 111,716 | 107,926 | 0.92 | 26 (23 to 26) | 20 (19 to 20) |

The aim of 0.87 is missed. I then read their generators to see why, so **whoever tunes the model next needs new held-out shapes.** The rule for ids came
after that, and moves neither size. Of a feature's 92 bits, 28 are a time that is drawn at random, of which about 26 are information, and about 10 say which key it was.
I did not work out the floor for the rest.
