# Closing the gap to the prototype's pass

**Problem.** A prototype applied a day at 32 µs an edit. A van took 57 to 77, and had gained nothing on text or WKB.

`crates/delta/examples/apply_cost.rs` applies a day to a cold store with no server around it. In one step, as the prototype ran, it took 41 to 48 µs. So **half of the gap was the count of steps**,
and not the writer. Its profile, in µs an edit on a busy machine:

| Delta model | Reading, in the kernel | Finding templates, and trials of zstd | Page faults, and giving pages back | Unpacking and picking | Writing | Hashing | The rest, mostly copies and allocation |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 12.3 | 5.3 | 6.4 | 4.0 | 4.0 | 2.2 | 1.5 | 12 |

## What each change gained

The machine had no instruction counters, and a load of 13 to 160, so totals moved by a fifth from run to run. Each row is therefore one function's time in profiles taken before and after, or a count.

| Change | Gain by itself |
|---|---|
| **Revise the old template.** The writer tells the store which entries a leaf kept, and only the new ones are matched against the old texts | Packing parcels: 6.4 to about 3 µs. It serves 98% of parcels' leaves, 94% of text's and 98% of WKB's |
| A trial of zstd serves 256 leaves, not 48 | About 0.6 µs, which is counted in the row above |
| Undo a leaf's compression once, for decoder and writer | About 1.3 µs on text, which then holds a third more memory |
| Keep the memory in which leaves wait | 1.16 to 1.07 page faults an edit in one short step. It is meant for later steps, and was not timed alone there |
| An inner node gets its guide at its first lookup | About 0.5 µs in nine steps |
| Scratch buffers, places without serde, and block copies in inner nodes | About 0.7 µs together, which the totals did not show |
| A template's lengths in padded blocks of 32, so that no loop has a remainder | **A loss, and taken out.** Reading a leaf's layout took a quarter longer, and finding one key in it half as long again |
| Huffman's loops with the newer shifts | Nothing that we could tell from the noise |
| **Write a block's edits while it is decoded,** with five blocks under way in place of eight | No processor. Peak memory 490 to 297 MiB |
| Read a task's neighbours together | 1.0 µs of lone reads became batches. It was not timed apart from the row above |

Templates do not decay. After 200 nights that edit each record twice, revised ones are 0.35% larger than fresh ones for parcels, and under 0.1% for text and WKB. A test holds that to 0.5%.

All together, with `benches/night.py` on an idle virtual machine with 32 AMD EPYC cores. These are three alternating runs of 768b4df6 and a02a6914, which took the same steps.

| | 120 million parcels, 6 steps: before | After | 25 million texts, 4 steps: before | After |
|---|---|---|---|---|
| Seconds | 10.5 to 11.6 | 9.0 to 9.5 | 4.5 to 4.9 | 3.4 to 3.7 |
| µs an edit | 57 to 66 | 52 to 53 | 100 to 108 | 79 to 85 |
| Peak memory, MiB | 783 to 805 | 526 to 540 | 332 to 337 | 377 to 394 |
| KB read; written | 4.0 to 4.1; 3.2 | 3.9; 3.2 | 4.5; 4.1 | 4.5; 4.1 |

That van still kept only 2.7 of its four cores busy, and made 50,000 of its 80,000 reads a second. Each step begins with about 0.4 s of reading, and ends with one block's decoding and a sync.

## Not built

| Idea | Why not |
|---|---|
| Decode a block while its leaves are still being read | The model is primed on old values from anywhere in the block, and that is the format |
| Read the next step's leaves during this one's end | Its ranks count in a tree that does not exist yet. They could be mapped back through this step's inserts and deletions. We expected 0.5 s a step. It was [built later, and gained little](reading-ahead-across-steps.md) |
| Keep a leaf's Huffman code too | About 3 µs on text, but a stale code costs disk |
| Skip the boundary rule where no key or size changes | About 0.6 µs, and only in sparse steps, for a special case in the writer |
| More threads, more or fewer sweeps at once, or a first sweep that has the disk to itself | Five settings were tried, but only on a busy machine, where none stood out from the noise |
| Direct writes | Writing is 2 µs of the van's own time. It needs aligned buffers, and a second way to read unsealed segments |
| Give pages back after 1 s, not 100 ms | 0.85 to 0.65 page faults an edit, for 50 to 80 MiB more |

## Faults

`a_pass_by_ranges_survives_every_fault` cuts the power, or fails one call, at every disk operation of a step in two runs, and fills the disk at 71 sizes. A collection runs in the midst of each run.
It found no bug. All three tests fail if a session does not pin the segments that it writes.
