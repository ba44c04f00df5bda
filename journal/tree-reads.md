# Reading nodes in place

A lookup should cost its cache misses and nothing more, so a leaf has no parsed form. A node is a table of 16-bit offsets,
then all keys, then all payloads. The keys of a reference leaf are then a few adjacent cache lines. One layout serves
leaves, inner nodes and the indexes of large values, so there is one encoder, one checker and one chunker.

## Point reads

I expected over a million lookups a second on 5 million keys, and missed. On one thread of a quiet machine:

| Keys | Bytes | Lookups a second |
|---|---|---|
| 20,000 | 4 MB | 2.3 to 2.9 million |
| 1 million | 200 MB | 0.9 to 1.2 million |
| 5 million | 1 GB | 0.63 to 0.89 million |

A chain of random loads over 1 GB costs 190 ns a load on this hardware, when it is shared. The lowest two levels each
need about four that depend on each other: the slot that finds the node, its header, its keys and its payload.
I tried to overlap some of them, twice each in one process, on the shared machine:

| Variant, on 5 million keys | Million lookups a second |
|---|---|
| `memcmp`, no prefetch | 0.45, 0.41 |
| Compare a word at a time | 0.48, 0.54 |
| That, and touch all offsets and keys of the two lowest levels first | 0.54, 0.57 |
| That for the leaf only | 0.53, 0.63 |
| Touch the whole node | 0.42, 0.52 |
| Prefetch instructions on the whole node (needs `unsafe`) | 0.52, 0.60 |

The noise is as large as the gaps between the best three. Inner nodes have since gained a small parsed form, which
also says what to prefetch: see [Point reads](point-reads.md) and [Cached reads](cached-reads.md).

## Who keeps a leaf alive

Handing out slices of a leaf is free, but 250,000 kept differences would hold two leaves each, 2 GB. So lookups and diffs
copy. Scans do share, since they hand out the whole leaf anyway. Sharing costs four atomic operations an entry: 27 million
keys a second, against 77 million when they are only lent.

## Diff

A diff with two cursors waits for one read at a time. Instead the unit of work is a key range with up to 64 unshared
subtrees from each side. Opening it is one batched read and gives smaller ranges, which need nothing from each other, so
up to 32 are opened at once, depth first. Only the taller side is opened when heights differ. A subtree that straddles two
ranges is read twice, but the total stays within a node of twice what the edits wrote, which is the old and new copy of
each changed node. The counts are in [the writer's entry](tree-writer.md#what-an-edit-and-a-diff-touch).

Two nodes are compared up to 32 entries at a time: first their offsets, then all those keys and payloads in two calls (777ee59).
That did nothing for the reference records, and I nearly reverted it. With 8-byte keys and values, a diff of 1,000 edits to 2 million keys
went from between 5.0 and 5.7 ms to between 2.0 and 2.4 (three alternating runs on a shared machine), so it stays.
