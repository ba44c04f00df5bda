# Keys as ranks, values from the base, and the size of a block

Figures come from the `table` example of `larch-delta`, on a shared 32-core AMD EPYC virtual machine.
Ratios are over raw bytes: keys plus new values. [delta-geometry.md](delta-geometry.md) tells what was added later.

## The problem

A van downloads 8 million edits a night at 2 Mbit/s, so each byte an edit is 32 seconds of night.
Counting the generator's choices gives the floor for a scattered edit:

| Part | Bits an edit |
|---|--:|
| new field contents | 113.3 |
| kind of edit, and which fields | 3.6 |
| which key, when 0.4% are edited | 9.4 |
| all | 126.3, which is 0.089 of 177 raw bytes |

## Keys

The receiver holds the base, and its inner nodes carry key counts. So a key that exists can be named by
its rank, and the gap between ranks costs the same whatever the keys look like. Measured, the gap takes
9.5 bits against the floor of 9.4, and 3.6 bits on clustered edits. With keys of 1 KiB a CSV edit costs
6.5 bytes against 3.3 with short ones, and the difference is the 20 random bytes of each inserted key.
Front coding was not built as a rival: it cannot name a random 16-byte key in under 14 bytes or so.

A new key lies between two known keys, and has whatever prefix they share. Parcel keys, which fill
gaps in a numbering, then cost under 0.2 bit an edit.

The price is that a block is useless without its exact base, and that decoding reads a leaf for each
edit. Patches need both anyway. The encoder at first read each leaf twice, for the rank and then for
the entry. Now one pass gives both, and still refuses a change made on another base. Only the
neighbours of inserts and the sources of copies are read again.

## Patches under zstd

The first codec, commit 239b109, put patches in eight streams under zstd level 3: 0.169 on 10,000
scattered edits, at about 3 µs an edit to encode and 1 µs to decode. It stays as `Fast`, and as the
rival that `Strong` falls back on. It gains almost nothing over plain zstd -19 on Cambridge (0.105 against
0.107), where the last digits of the coordinates move and rings are reversed, so few stretches of 8
bytes survive.

To stay under zstd -19 on any data, `Strong` could run it on every block, but level 19 is slower than
the model. It runs only where level 3 comes within 1.5 times of the model's size, and never on a
stream that level 3 finds to be noise. That is a rule of thumb, and "Staying under zstd -19" below
tells how it failed and was mended.

## Values that the base holds elsewhere

At first only an insert could take its value from a deleted entry. That made a moved range of 100,000
records about 500 bytes, and I thought it enough.

Held-out data said otherwise. With values drawn from a pool of 1,000 random blobs, `Strong` gave 0.215
and zstd -19 gave 0.120: the change filled two blocks, and each paid for the whole pool. But nearly every
blob was some edited entry's old value. Letting updates and inserts name any old value of the change
(commit 637f315) gave 0.0046. It also covers rows that all shift by one key: 173 bytes for 100,000.

Short values match by chance, and a rank costs more than a small counter, so a copy must spare 6, 24 or
128 bytes, according to whether its source is deleted, overwritten or common. The thresholds are
estimates and were not swept. The cost is a BLAKE3 hash of each old and new value when encoding.

## Staying under zstd -19

50,000 such blobs into an *empty* base still cost 0.104 against 0.029, because each block paid for the pool.

| Option | Verdict |
|---|---|
| References between blocks | Ends resuming, relaying and applying at any block |
| A repeated value weighs nothing, so more fit a block | Misses a blob behind a header, and pays again every 65,536 edits. Not built |
| **Such blocks become parts of one block** (commit fb662ee) | 0.0265. Blocks stay independent, and parts bound the memory |

A part is compressed after the last 8 MiB of keys and new values, which is level 19's own window. The
encoder knows that text beforehand, so parts are still encoded in parallel. A chain stops at 32 MiB, since a
cut transfer repeats its block. The price is time: level 19 runs on a part alone and again linked.

I then generated 73 changes, most of them meant to favour zstd: pools of blobs, ids, hex and prose, periodic values, keys
repeated in values, tiny random records. I expected the chain to settle them all, and two failed.

| Lists of 100 ids from a pool, imported | 16-byte ids | 8-byte ids |
|---|--:|--:|
| with chains, over zstd -19 | 1.56 | 1.21 |
| linking also tried where level 19 has beaten the quick trials by 10% | 1.12 | 1.03 |
| and level 19 also run on the rows there | 0.99 | 0.99 |

Level 3 forgets quickly and hurries over noise, so it cannot see short repeats from afar. A trial with
zstd's long-distance matcher sees longer ones. The second row's miss was within one block: the model set most
values aside for zstd and kept a few, which parted the repeats. The worst of the 73 is now 1.007.

None of this runs where the model is three times ahead of level 3, as on the reference records.

## The size of a block

Each block learns from nothing, so larger is smaller. To repeat this, change `BLOCK_WEIGHT`.

| Weight | 10,000 scattered, bytes | JSON with random keys | Cambridge |
|---|--:|--:|--:|
| 0.5 MiB | 163,488 | 96,635 | 113,508 |
| 2 MiB | 162,199 | 90,399 | 101,666 |
| **8 MiB** | 161,655 | 85,985 | 93,646 |

The reference records hardly care, since they have no vocabulary to learn. The other two gain 11 to 17%.
At 8 MiB a block is about 18,000 edits and a tenth of a second of one core, so a crew's day is one block and uses one
core. The fleet's day is over 400 blocks. Larger was not tried: 16 blocks are in memory at once.

The encoder's window is 16 blocks on any machine. Copies are found within it, and two depots that
encode the same change should get the same bytes.

## A hole found by reading

The header bounds a block's weight by a power of two, up to 256 MiB for one edit of a 64 MiB value. A
forged block could claim that much for 65,536 edits of one-byte tokens, and the model's history would
have taken about 5 GB. Now a block of several edits is held to 8 MiB whatever it claims, and the history
restarts at a million tokens. Random mutation had not found it: such a block has to be built on purpose.
