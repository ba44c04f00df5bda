# Sharing first copies

## Problem

On a thin link a first copy takes the strong codec, which cost the depot 3.8 s for 78,000 keys. Colleagues' areas overlap, and each was encoded afresh.

## Options

- **Cache whole replies.** A receiver cuts its requests by rank and by the speed of its link, so two devices never ask for the same entries. Not built.
- **Send the copy as one parcel of cached blocks.** The device would wait while all of it is encoded, and decode only once all had come. Not built.
- **Cut at hashes of keys.** The pieces would vary widely in size, and short ones cost bytes, since the codec starts cold in each. Not built.
- **Cut at parents of leaves.** They are already cut by content, within bounds, and a parent's hash names its entries. Slices share all but the parents at their edges. This was chosen.

The first reply lists the parents' sizes, and on a thin link the receiver then asks for one parent at a time. The server keeps the strong codec's blocks by the parent's hash.
A second asker waits for the first, since a crowd often joins together.

## Figures

`larch-crowd LARCH --depots 1 --area 78000 --round-trip 200`, one run each on a busy machine. In both, a key is held by about six devices.

| | Devices, keys | The depot's processor for a copy | Bytes for a copy |
|---|---|--:|--:|
| Before | 16, 200,000 | 3.78 s | 3.10 MB |
| After | 32, 400,000 | 0.84 s | 3.02 MB |

The bytes fall because a parent is larger than the old pieces. A device whose area nobody shares gains nothing, and an edit makes its parent's blocks useless.

## What failed

A new link counts as thin until it has proved otherwise. With 128 requests open, each a parent, a clone at 2 Gbit/s had asked for much of its tree in the strong codec by then: 48 bytes a record, where a fast link should take over 54.
An existing test caught that. A request for a parent now counts as the pieces that it weighs.
