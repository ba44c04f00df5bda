# Symbols of 16, and binary records

Sizes are exact, and come from the generators of the `table` example. Times are from a shared 32-core
AMD EPYC virtual machine.

## The problem

Each 1% of a delta's bytes is 6 seconds of every van's night, and the codec's time is spent on 8 million
edits in each van and serially on each crew's commit. So I asked where the bytes and the time go.

## The bytes have almost nothing left

Bits an edit on scattered edits. The information is that of the very edits in the sample, under the
generator's own distributions. The codec's share was summed in the range coder.

| Part | 3,000 edits: information | Codec | 18,000 edits: information | Codec |
|---|--:|--:|--:|--:|
| which key | 9.41 | 9.57 | 9.41 | 9.47 |
| update, insert or delete | 0.92 | 0.94 | 0.91 | 0.91 |
| which fields | 2.63 | 2.83 | 2.65 | 2.75 |
| owner | 21.06 | 21.38 | 21.38 | 21.47 |
| use | 2.92 | 2.90 | 2.89 | 2.88 |
| area | 10.84 | 11.12 | 10.69 | 10.92 |
| surveyed | 6.55 | 6.66 | 6.50 | 6.54 |
| ring | 71.33 | 71.45 | 70.07 | 70.12 |
| new keys and headers | 0 | 0.06 | 0 | 0.02 |
| **all** | 125.66 | 126.91 | 124.50 | 125.08 |

The gap is 1.0% on a small step and 0.5% on a full block: 3 seconds of night. Three ways to narrow it were left:

- A number's first digit as a context, for the area, gained 0.06% and lost up to 0.7% on other data.
- Priming on a quarter of the new bytes, not a sixteenth, gained 0.1 to 0.2% for about a sixth more modelling.
- Inserts can fall only where the numbering has a gap, which is worth 0.35 bit by calculation. The decoder
  would have to read leaves before it knows the ranks, and understand the keys.

## One step for a symbol

The first model asked about 310 yes-or-no questions an edit, most of them unpredictable branches.
Now a digit, a source or half a byte is one symbol of up to 16, and a scattered edit is about 110 symbols.

A symbol's chance is in proportion to the product of its counts in each context, each raised to a learnt
power. That is one vector of 16 floats a context. A float's bits serve as its logarithm, so there are no tables
to look up. Where the audit rests a context, its running totals go straight to the range coder.

Microseconds an edit at commits 6114644 and 298f625, alternated five times on one core: the median, and the range.

| Change | Encode, before | After | Decode, before | After |
|---|--:|--:|--:|--:|
| 10,000 scattered | 15.2 (14.0 to 16.3) | 8.1 (7.2 to 8.6) | 10.1 (9.2 to 11.0) | 6.1 (5.4 to 6.7) |
| 100 scattered | 37 (32 to 39) | 24 (23 to 25) | 31 (27 to 32) | 22 (20 to 22) |
| Cambridge | 31 (29 to 33) | 22 (21 to 27) | 18 (17 to 18) | 13 (12 to 16) |
| packed binary | 6.1 (5.6 to 6.1) | 5.6 (4.9 to 6.7) | 4.9 (4.4 to 5.0) | 4.8 (4.2 to 5.7) |

With every core of the machine busy, decoding gained less: 20 to 35%.

I feared a loss of bytes, since confidence is now kept for a context and no longer for each question.
Untuned, the geometric mean of 33 changes was 0.5% *smaller*. Two things then mattered:

- **A new field started with no idea that most tokens are kept.** I found it by blanking one context at a time:
  blanking any context of the source made edited prose 6% smaller, because a blank one is shared by all fields. Now
  one context is shared on purpose, and each topic learns a leaning for each symbol.
- **A hash lost its top byte.** Text without spaces grew by 23% after a change that should have moved no size. A multiply
  carries only upwards, so the table ignored the oldest letter of a context. Joins now fold a 128-bit product.

Floats are safe here because only exactly defined operations are used, and `fearless_simd` promises one
order for sums. A test runs every instruction set that the processor has. No ARM processor was tried.

## What did not make it quicker

I expected a mixed symbol to take 35 ns, and it takes 80 to 100 on the busy machine. SSE2, AVX2 and AVX-512 ran within
noise of each other: the time is one long chain of dependent steps, and cache misses. About 20 symbols an edit are mixed.

| Tried | Time | Bytes |
|---|---|---|
| Stop asking contexts whose weights barely move the result | 10% less at most | 1 to 2% more on the reference, up to a third on others |
| A table of 256 KB, not 2 MB | about 13% less | the same on the reference, 4% more on JSON |
| Start at 256 KB, and double as mixing pays | not timed | 0.5 to 2% more on average: it cannot pay until it has grown |
| Rest sooner where mixing gains nothing | 13% fewer mixed symbols | 0.05% more on the reference, 1% on Cambridge |
| Leave the weights alone after a near-certain symbol | within noise | the same |

The encoder gained more from doing less. It searches for a word's source only now and then in a field that has had
60 new words in a row, and it does not build patches where the model is far ahead.

## Other data

Eight new shapes were written before any change, and four more were held out. The binary ones were the worst, because
fields were known by position, which the first string of another length shifts.

Now a run of text that most values hold is a name, the byte before a string foretells its end, and a stride is found
for arrays. The cursor rejoins the old value at a spelled byte, so no distance is sent. A match in earlier values
is a context. Making that match a move of its own lost up to 3%, by splitting the counts. Of eight contexts for each
symbol, dropping two to four cost almost nothing.

| Bytes for about 10,000 edits | Before | After |
|---|--:|--:|
| series of doubles | 135,880 | 55,385 |
| Protocol Buffers | 150,573 | 97,427 |
| MessagePack | 135,985 | 93,480 |
| tagged varints | 112,096 | 85,425 |
| JSON events with UUIDs | 227,866 | 212,696 |
| Cambridge | 93,646 | 91,125 |
| indented JSON | 82,974 | 82,420 |
| reordered JSON | 111,421 | 110,757 |
| base64 tokens | 362,996 | 363,891 |
| readings as CSV | 97,701 | 98,240 |
| held out: BSON | 147,244 | 118,913 |
| held out: WKB polygons | 300,469 | 275,747 |
| held out: YAML | 69,415 | 68,437 |
| held out: fixed-width text | 69,861 | 68,916 |

I tuned on 4,000 edits, where the events gained 10%. At 10,000 they *lost* 3%: recurring UUIDs, remembered letter by letter,
overflowed the smaller table. A long word is now looked up by its first four letters. The held-out shapes had been run by
then, and that change moved them by 3 bytes.

## Misses

- The aim was half the time in both directions, and a crew's day takes 0.53 and 0.60 of it.
- A single edit takes 71 bytes where it took 66, and 100 edits take 0.7% more.
- JSON whose members are shuffled on every write pays for jumps in the old order, as well as for the new order.
