# Packing leaves that no template fits

**Problem.** Where a [template](leaf-templates.md) fits badly, a leaf fell back to zstd, and a read of one value had to unpack all of it. On text, 4 KB values, GeoJSON and XML,
uniform reads were 1.2 to 1.4 times the best versioned peer's, against an aim of 2. A van's night on text [projected](nodes-as-patches.md#the-figures) to 327 s, against 223 on parcels.

**Outcome.** Leaves of prose are now a template whose gaps are under a Huffman code (de675dc). A read of them takes half the processor time, and the store is 3% smaller. The night is not
measurably shorter. Large values, GeoJSON and XML keep zstd, because nothing that stands alone in a node beat it.

## The rivals

Each cell is the bytes for a node of about 4,000, then the processor's µs to pack it, to unpack it and, where that is less, to read one value. They are the best of five passes on a very busy AMD EPYC, so times
are good to perhaps a fifth. The program is `crates/store/examples/packings.rs` in 381e1e0. Cambridge is the file's lines under numbered keys. Shared tables were trained on the same data, and are not counted.

| | Text | 4 KB values | Cambridge | Parcels | WKB |
|---|---|---|---|---|---|
| zstd 1 | 2,172; 12, 5.4 | 2,484; 12, 6.2 | 1,117; 16, 7.0 | 1,737; 11, 4.6 | 2,853; 12, 6.5 |
| zstd -1, whose literals are plain | 3,038; 9.2, 2.9 | 3,442; 9.4, 2.7 | 1,509; 11, 4.6 | 2,561; 7.7, 2.6 | 3,134; 5.8, 1.5 |
| zstd 1, shared dictionary | 1,871; 19, 4.8 | 2,138; 19, 6.3 | 972; 10, 4.0 | 1,608; 16, 3.5 | 2,778; 14, 3.4 |
| LZ4 | 3,315; 5.1, 1.4 | 3,725; 6.5, 2.3 | 1,765; 5.6, 1.3 | 2,745; 4.0, 0.9 | 3,227; 2.5, 0.5 |
| LZ4, then Huffman | 2,453; 12, 5.1 | 2,765; 13, 5.9 | 1,463; 13, 5.5 | 2,048; 10, 4.5 | 2,993; 11, 5.5 |
| Huffman alone | 2,528; 5.8, 3.8 | 2,591; 5.0, 3.8 | 2,658; 7.8, 5.5 | 2,674; 5.8, 3.6 | 3,551; 8.8, 5.2 |
| FSST, shared table | 2,073; 15, 1.1 | 2,194; 18, 1.4 | 1,588; 9.4, 1.0 | 1,823; 11, 1.0 | 3,469; 16, 2.2 |
| FSST, a table in each node | 2,298; 575 | 2,708; 886 | 1,875; 443 | 2,392; 774 | 3,014; 1,197 |
| Template | 3,577; 4.1, 0.9, 0.4 | | 1,990; 7.5, 2.2, 1.7 | 1,506; 3.3, 0.9, 0.7 | 3,188; 2.0, 0.8, 0.3 |
| Template under LZ4 | 3,225; 9.1, 2.3, 1.9 | | 1,468; 9.5, 2.5, 1.9 | 1,516; 3.9, 1.1, 0.9 | 2,979; 3.9, 1.0, 0.6 |
| **Template, gaps under Huffman** | **2,109; 8.7, 3.8, 1.8** | | 1,399; 7.8, 2.8, 2.0 | 1,417; 4.9, 1.6, 1.3 | 2,980; 9.1, 4.8, 2.8 |

On random keys, 20-byte, 4-byte and opaque values a bare template was smaller than zstd and at least twice as quick, so they stay as they were.

An edit packs a leaf once, unpacks it once or twice, and reads and writes its bytes.

- **LZ4 and quick zstd** save 5 to 11 µs on text, and add 40 to 53% to every leaf that is read, written and collected.
- **A dictionary** is the smallest on text, and no quicker to unpack.
- **FSST** (`fsst-rs` 0.5) unpacks fastest, but packs more slowly than zstd, so an edit of text that unpacks its leaf once gains under 1 µs. Training a table is too slow to do for each node. A shared one would have to be
  marked, seeded and mended, and its loss would take many nodes with it. We did not build that into the store. It is the one rival that would speed up reads and scans of 4 KB values at no cost in disk.
- **The coded template** saves 5 µs an edit at zstd's size, and needs nothing outside its node. zstd finds little to match in these notes, so its own code was doing most of the work.

The code is our own because zstd's cannot be entered in the middle. Ours is cut into chunks of 800 bytes, and its table takes 0.4 µs to build. Eight streams in place of four, and BMI2, changed its speed by under 5%.

The rule is the old one with one more candidate: of the template, the squeezed template and the coded template, the first that is at most an eighth larger than zstd's result.
A write of fewer than 12 nodes holds no trial and still uses zstd. Old leaves are repacked only when an edit replaces them.

## What lost: a code for large values

Neighbouring values need not be alike, so a trial of the first says little about the rest. 0341873 judged each piece alone instead, by sampling it for repeats of eight bytes, which takes 1 µs.
That suited the generated reports. On pieces of other files it was either useless or wrong:

| Pieces of | Size under Huffman, over zstd's | Share that the guess sent to Huffman |
|---|--:|--:|
| This project's manual and journal | 1.17 | 8% |
| Rust source | 1.39 | 0% |
| Licence texts | 1.31 | 0% |
| A column of ascending numbers | 1.65 | 100% |
| Ascending 64-bit floats | 1.37 | 100% |

The gain at best was 5 to 7 µs of packing and 1 to 2.4 of unpacking, for 4% more bytes. So pieces keep zstd, and leaves go by a trial and not by a guess.

**Real prose repeats more than the workload's does.** With the manual's paragraphs as records, a coded template is 6% larger than zstd, which the rule accepts. With the licences' it is 24% larger, which it refuses.

## In the whole product

3d09686 against de675dc, on a machine with a load of 150 to 300, so only processor time and bytes mean anything. Reads and scans are five alternating runs of `larch-bench compare` on a million keys. The nights are three pairs that ran side by side
(`scale_model.py --kind text --keys 2500000 --age 2 --nights 3`).

| Text | zstd | Coded template |
|---|---|---|
| A uniform read, µs | 9.9 (8.1 to 11.9) | 5.1 (4.7 to 5.6) |
| A skewed read, µs | 3.9 (2.7 to 8.1) | 2.1 (1.3 to 2.5) |
| A scan, ns a key | 378 (357 to 519) | 328 (319 to 375) |
| On disk, MB | 143 | 139 |
| The night: processor, µs an edit | 118 to 131 | 116 to 134 |
| KB read, and written | 5.35 to 5.50, 4.37 | 5.36 to 5.38, 4.30 to 4.31 |
| Projected, s | 236 to 262 | 231 to 267 |

A fourth pair, run one after the other on stores aged five nights, gave 116 µs and 122.

**Wrong guess.** We took zstd for the reason that a night of text is slow. In one profile of each build, the packing functions fell from 22% of a van's samples to 12%. But unnamed vector code, which we take to be the search for templates, rose by 4%, and copying and zeroing memory by 3%.
What is left of that gain is less than these runs can show. The kernel has a quarter of the samples, and the delta's model at least a sixth.

The held-out shapes were run last, and gain nothing: their stores are the same size as before. Their records repeat whole phrases, so a coded template is 57% larger than the best of zstd on the features, and 50% on the titles.
FSST with a shared table is 30% and 44% larger. Cambridge, parcels, random keys, WKB and 20-byte values also kept their sizes.
