# Whole nodes, or patches

## The problem

A scattered edit of 18 bytes makes a van write about 5.5 KB, counting collection: a leaf, most of a parent, and later their copies. Storing a changed
node as a patch would save most of that. A simulation said that patches would add reads, and that reads run out first, but it left out the processor and real packing.

## What was built

Commit 3178255 stores a node as a patch on a whole, older node, and the next commit removes it. `LARCH_PATCHES=300,1000` turns it on, with the most bytes
for a leaf's patch and for a parent's. Past that the node is written whole again.

It was given every advantage that I could think of:

- A patch holds all changes since its base, so a node is never more than two reads. It is made from the patch before, with no read of the base.
- A link names both places, so both are asked for at once, and marking reads no leaf.
- A changed value keeps only the bytes between its unchanged ends.
- Patches have segments of their own, one kind for leaves and one for parents, so they lie close together and die together.

Both entries pass a checksum on every read. Every step of every run ended on the crew's root, and `verify` rehashed each store at the end. Repair and recovery from a crash were not built.

Leaf patches inside their parents were not built. A step rewrites a parent for about every edit, so each rewrite would carry the patches of all its leaves.
The parents would have to be patches too, which is the second row below with more to read.

## The figures

The scale model, after 40 nights, for each edit of three more. All rows are one binary. They are single runs on an overloaded machine: reads and bytes
are the kernel's counts, and processor times are good to perhaps a fifth. Seconds are projected for 8 million edits.

| Parcels, 4 million keys | Processor, µs | Reads | KB read | KB written, with collection | The night, s | On a disk of 20,000 reads a second | With collection, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Whole nodes** | 112 | 1.24 | 5.6 | 5.7 | 223 | 557 | 274 |
| Parents as patches | 118 | 1.40 | 5.8 | 4.6 | 236 | 600 | 272 |
| All nodes as patches | 127 | 1.93 | 10.3 | 1.7 | 253 | 788 | 283 |

| Text, 2.5 million keys | Processor, µs | Reads | KB read | KB written, with collection | The night, s | On a disk of 20,000 reads a second | With collection, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Whole nodes** | 163 | 1.28 | 6.3 | 7.9 | 327 | 589 | 363 |
| Parents as patches | 181 | 1.35 | 6.3 | 6.7 | 363 | 595 | 419 |
| All nodes as patches | 166 | 1.96 | 10.3 | 2.3 | 332 | 805 | 367 |

```sh
sudo LARCH_PATCHES=300,1000 benches/scripts/scale_model.py --kind text --keys 2500000 --age 40 --nights 3 \
    target/release/examples/model_rows /var/tmp target/release/larch
```

The same patches were first run on 656fdd0, before leaves were read past the system's cache, and after 50 nights. The order of the night's times was nearly the same. For parcels
whole nodes took 219 s, parents as patches 216, leaves alone 259, and both 241. With collection, both came to 295 s against 338, since reading was dearer then. Edits
by street took 86 s whole and 89 as patches, and wrote 1.0 KB against 1.1.

## Why whole nodes stay

Patches write under a third of the bytes, and would spare a van's disk about 120 TB in ten years. But the night is no shorter on a good disk, and
about 40% longer on a poor one. Collection runs after the night, when nobody waits for it. Whole nodes write about 170 TB in that time, so a van needs a drive that is rated for it.

The simulation gave patches 1.4 reads an edit, and they take 1.9. On an aged store nearly every leaf has a patch, the patches outgrow the cache, and each step
touches too few of them for neighbours to share a read. I had guessed that not packing a new leaf would save processor. It did not show: the second read and the splice cost as much.
