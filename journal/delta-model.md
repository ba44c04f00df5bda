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

## Deltas, measured

The bytes and time that a [delta](../docs/design/delta.md) takes at each effort, beside general compressors.

### Size

```sh
cargo run --release -p larch-delta --example table -- '' parcels-2013.geojson parcels-2014.geojson
```

The first argument picks rows by words in their names. The two files are optional: they are editions
of the City of Cambridge's assessing parcels (Cambridge GIS, public domain), keyed by `ML`. All other
rows are generated.

Sizes are over the raw bytes. "zstd -19" compresses the sorted keys and new values. "With old values"
also gives it the edited keys and their old values as a prefix, and a window of 128 MiB. The reference
workloads edit 0.4% of the keys, or less below 100 edits. Sparser edits cost one more bit each (0.0007)
for each halving of that share.

| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| scattered | 1 | 190 | 0.8421 | 0.8421 | 0.8632 | 0.3737 | 71 |
| scattered | 100 | 17,529 | 0.3719 | 0.1644 | 0.1964 | 0.0908 | 1,591 |
| scattered | 1,000 | 177,795 | 0.3432 | 0.1505 | 0.1675 | 0.0862 | 15,322 |
| scattered | 10,000 | 1,767,263 | 0.3207 | 0.1535 | 0.1694 | 0.0916 | 161,858 |
| scattered | 250,000 | 44,111,882 | 0.3036 | 0.1528 | 0.1646 | 0.0900 | 3,970,810 |
| clustered | 10,000 | 1,771,639 | 0.3158 | 0.1513 | 0.1634 | 0.0870 | 154,142 |
| clustered | 250,000 | 44,072,265 | 0.2985 | 0.1513 | 0.1598 | 0.0859 | 3,787,645 |
| opaque | 10,000 | 1,776,915 | 0.9142 | 0.9111 | 0.8950 | 0.8930 | 1,586,839 |
| short | 10,000 | 246,860 | 0.1670 | 0.1356 | 0.1207 | 0.0812 | 20,047 |
| random-keys | 10,000 | 1,917,263 | 0.3899 | 0.1527 | 0.1664 | 0.0933 | 178,828 |
| text | 10,000 | 2,155,354 | 0.3210 | 0.0951 | 0.1112 | 0.0678 | 146,035 |
| wkb | 10,000 | 1,683,155 | 0.4631 | 0.1501 | 0.2453 | 0.0516 | 86,815 |
| tiny | 10,000 | 394,300 | 0.4790 | 0.3310 | 0.4407 | 0.2220 | 87,547 |
| large | 2,000 | 7,678,552 | 0.3279 | 0.0540 | 0.0694 | 0.0447 | 342,877 |
| range deleted | 100,000 | 2,100,000 | 0.0405 | 0.0377 | 0.0001 | 0.0000 | 56 |
| range moved to lower keys | 200,000 | 21,196,264 | 0.2722 | 0.0898 | 0.0000 | 0.0000 | 226 |
| range moved to higher keys | 200,000 | 20,896,264 | 0.2767 | 0.1475 | 0.0000 | 0.0000 | 263 |
| range moved, with its keys in its values | 200,000 | 24,196,264 | 0.2486 | 0.1550 | 0.2958 | 0.0000 | 689 |
| rows shifted by one key | 100,001 | 18,998,527 | 0.2998 | 0.0097 | 0.0000 | 0.0000 | 143 |
| wipe | 50,000 | 1,050,000 | 0.0393 | 0.0325 | 0.0001 | 0.0000 | 24 |
| restore, or an empty base | 50,000 | 9,500,161 | 0.3031 | 0.3031 | 0.3545 | 0.1998 | 1,898,056 |
| small edit in a 64 MiB value | 1 | 67,108,858 | 1.0000 | 0.5085 | 0.0000 | 0.0000 | 59 |

Other records, with one row in ten edited:

| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| JSON | 10,079 | 1,928,569 | 0.1559 | 0.0685 | 0.0835 | 0.0317 | 61,063 |
| JSON, random keys | 10,017 | 2,401,257 | 0.1934 | 0.0695 | 0.0878 | 0.0351 | 84,182 |
| indented JSON | 10,017 | 3,164,384 | 0.1465 | 0.0580 | 0.0737 | 0.0260 | 82,343 |
| reordered JSON | 10,079 | 1,874,556 | 0.1560 | 0.1321 | 0.1612 | 0.0589 | 110,459 |
| JSON events with UUIDs | 10,017 | 2,046,531 | 0.2441 | 0.1508 | 0.1721 | 0.1042 | 213,337 |
| JSON with hex blobs | 10,017 | 2,438,031 | 0.4407 | 0.3229 | 0.3008 | 0.2776 | 676,816 |
| XML | 10,014 | 4,026,585 | 0.1173 | 0.0332 | 0.0415 | 0.0156 | 62,852 |
| CSV | 10,079 | 602,138 | 0.2636 | 0.1376 | 0.1511 | 0.0540 | 32,497 |
| CSV, 1 KiB keys | 10,047 | 10,770,220 | 0.0405 | 0.0158 | 0.0114 | 0.0060 | 64,479 |
| readings as CSV | 10,079 | 755,273 | 0.3146 | 0.2381 | 0.2458 | 0.1301 | 98,256 |
| log lines | 10,079 | 1,395,729 | 0.1170 | 0.1111 | 0.1578 | 0.0501 | 69,943 |
| articles | 8,716 | 14,877,005 | 0.2479 | 0.0720 | 0.0840 | 0.0565 | 839,928 |
| text without spaces | 6,277 | 1,971,939 | 0.2042 | 0.0838 | 0.1118 | 0.0825 | 162,673 |
| base64 tokens | 10,014 | 1,966,894 | 0.2539 | 0.2013 | 0.2001 | 0.1850 | 363,933 |
| packed binary | 10,079 | 585,136 | 0.5015 | 0.2040 | 0.2370 | 0.1257 | 73,554 |
| tagged varints | 8,773 | 604,283 | 0.4598 | 0.2196 | 0.2364 | 0.1414 | 85,459 |
| MessagePack | 10,017 | 1,864,732 | 0.2442 | 0.0967 | 0.1076 | 0.0503 | 93,712 |
| Protocol Buffers | 10,047 | 1,121,627 | 0.3868 | 0.1302 | 0.1503 | 0.0869 | 97,510 |
| series of doubles | 10,079 | 1,414,612 | 0.3857 | 0.1329 | 0.1367 | 0.0393 | 55,568 |
| float vectors | 10,079 | 2,386,936 | 0.8890 | 0.8865 | 0.8842 | 0.5844 | 1,394,849 |
| bare counters | 10,014 | 523,288 | 0.2004 | 0.0793 | 0.0658 | 0.0370 | 19,344 |
| blobs from a pool | 10,070 | 5,520,840 | 0.1195 | 0.0103 | 0.0058 | 0.0046 | 25,327 |
| random keys and values | 10,017 | 1,677,486 | 1.0000 | 0.9375 | 0.9297 | 0.9286 | 1,557,770 |
| attachments passed on | 5,000 | 2,540,000 | 0.9884 | 0.0097 | 0.1969 | 0.0098 | 24,769 |
| YAML | 10,014 | 3,184,166 | 0.1501 | 0.0445 | 0.0525 | 0.0215 | 68,447 |
| BSON | 10,017 | 1,513,388 | 0.3804 | 0.1287 | 0.1310 | 0.0786 | 118,946 |
| WKB polygons | 9,087 | 1,353,669 | 0.5807 | 0.2410 | 0.2785 | 0.1936 | 262,044 |
| fixed-width text | 10,079 | 850,677 | 0.2249 | 0.1145 | 0.1308 | 0.0808 | 68,712 |

Land records, which the model was tuned to. "Resurveyed" is one town whose every corner moves a little, in several notations.

| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Cambridge, 2013 to 2014 | 13,129 | 5,089,785 | 0.1072 | 0.0966 | 0.1054 | 0.0053 | 27,105 |
| the same, outlines alone as WKB | 13,122 | 2,318,086 | 0.2243 | 0.1665 | 0.2010 | 0.0081 | 18,826 |
| the same, properties and WKB | 13,129 | 3,339,569 | 0.2043 | 0.1725 | 0.1855 | 0.0079 | 26,248 |
| Cambridge 2014, into an empty base | 13,035 | 5,089,219 | 0.1071 | 0.1071 | 0.1553 | 0.0287 | 146,121 |
| the same, outlines alone as WKB | 13,035 | 2,318,372 | 0.2242 | 0.2242 | 0.2525 | 0.0573 | 132,765 |
| assessments as JSON | 10,079 | 3,527,567 | 0.1977 | 0.0858 | 0.0990 | 0.0266 | 93,711 |
| holdings as GML | 10,079 | 4,042,614 | 0.1633 | 0.0585 | 0.0746 | 0.0208 | 84,228 |
| deeds as CSV | 8,130 | 1,745,998 | 0.2803 | 0.1279 | 0.1590 | 0.0519 | 90,557 |
| WKB points | 10,079 | 310,137 | 0.4080 | 0.2998 | 0.4158 | 0.0847 | 26,258 |
| lots split and merged | 10,176 | 1,602,493 | 0.1505 | 0.0817 | 0.1134 | 0.0118 | 18,896 |
| resurveyed: GeoJSON | 10,000 | 2,343,577 | 0.1159 | 0.1100 | 0.1506 | 0.0060 | 14,058 |
| resurveyed: WKT | 10,000 | 1,728,890 | 0.1331 | 0.1249 | 0.1673 | 0.0078 | 13,477 |
| resurveyed: WKB | 10,000 | 1,350,000 | 0.2082 | 0.1784 | 0.2487 | 0.0100 | 13,473 |
| resurveyed: hexadecimal WKB | 10,000 | 2,600,000 | 0.1138 | 0.0998 | 0.1396 | 0.0052 | 13,471 |
| resurveyed: GeoPackage | 10,000 | 1,750,000 | 0.1953 | 0.1687 | 0.2526 | 0.0077 | 13,476 |
| resurveyed: doubles that are no decimals | 10,000 | 1,350,000 | 0.2244 | 0.1883 | 0.2542 | 0.0837 | 113,027 |

These two workloads were kept out of the model's tuning, so they are the better guide to other land records:

| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| features (GeoJSON) | 10,000 | 4,826,842 | 0.1427 | 0.0490 | 0.0638 | 0.0237 | 114,526 |
| titles (XML) | 10,000 | 4,377,457 | 0.1868 | 0.0585 | 0.0733 | 0.0247 | 107,926 |

Imports into an empty base, of values that repeat across blocks:

| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| blobs from a pool | 50,000 | 30,600,000 | 0.0289 | 0.0289 | 0.1152 | 0.0265 | 810,497 |
| blobs from a pool of 6 MB | 10,000 | 40,120,000 | 0.3107 | 0.1514 | 0.6125 | 0.1520 | 6,099,816 |
| blobs behind a header | 10,000 | 30,240,000 | 0.0323 | 0.0323 | 0.1263 | 0.0321 | 969,250 |
| large files in turn | 100 | 30,001,200 | 0.2001 | 0.2001 | 0.7912 | 0.2001 | 6,003,174 |
| ids from a pool | 200,000 | 6,400,000 | 0.2947 | 0.2947 | 0.5138 | 0.2646 | 1,693,521 |
| lists of ids | 8,000 | 12,896,000 | 0.2804 | 0.2794 | 0.8108 | 0.2773 | 3,575,710 |
| texts from a pool | 30,000 | 23,908,269 | 0.0381 | 0.0335 | 0.1459 | 0.0336 | 802,946 |
| hex blobs from a pool | 50,000 | 20,600,000 | 0.0552 | 0.0536 | 0.2654 | 0.0506 | 1,041,806 |

#### Beside a general model

zpaq 7.15 at `-m57` mixes many contexts for each byte, and is far too slow for a van. Its figure is the size of the edited keys'
old records followed by the new ones, less that of the old alone. Each record follows its key, and deletions are free. Compare these with "Strong, bytes" above.

| Change | zpaq, bytes |
|---|--:|
| scattered, 10,000 edits | 210,906 |
| text | 183,974 |
| JSON | 102,232 |
| assessments as JSON | 243,584 |
| deeds as CSV | 169,466 |
| Cambridge, 2013 to 2014 | 288,044 |
| features | 189,097 |
| titles | 201,903 |

#### A range that moves, or comes back

A depot with 200,000 parcels changes 20,000 of them. These are all the bytes that a van receives, with TLS and a handshake for each sync.
It syncs after the deletion and again after the restore, and both ends collect in between.

| Change | Bytes |
|---|--:|
| moved to new keys | 1,875 |
| moved, with its keys in its values | 1,974 |
| deleted, and reverted | 5,561 |
| deleted, and imported again | 3,799 |

```sh
cargo build --release --bin larch --example model_rows
benches/scripts/range_bytes.py target/release/examples/model_rows target/release/larch
```

### Speed

Microseconds for each edit under `Strong`, on one thread, with the base in memory. They are from an overloaded 32-core AMD EPYC
virtual machine, so an idle one is likely to be quicker. Encoding is the best of three to five runs. Decoding is the best of twelve, taken
three times: the median and the range. The `table` example prints times for your own machine.

| Change | Encode | Decode |
|---|--:|--:|
| scattered | 22 | 12 (10 to 19) |
| opaque | 9 | 2.0 (1.4 to 2.2) |
| wkb | 17 | 11 (9 to 12) |
| text | 45 | 25 (24 to 31) |
| Cambridge, 2013 to 2014 | 43 | 18 (15 to 21) |
| assessments as JSON | 28 | 17 (17 to 24) |
| features (GeoJSON) | 34 | 20 (18 to 22) |
| titles (XML) | 34 | 20 (19 to 20) |

`Fast` takes about 3 to encode a parcel, and 1 to decode it.
