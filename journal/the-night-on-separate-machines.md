# What separate machines showed

On one machine every large night was bound by the processor, so nothing there said whether the links stay full. The current
figures are in `docs/capacity.md`. These are the things that went wrong on the way to them.

## Sizing

A van needs about a core to keep up with its link, and the machines had 24 GB of disk. 800 vans at 10,000 edits would have needed
800 machines and data so small that a tenth of all edits collide. So there are two kinds of night: 800 vans with a small day, for
fan-in and faults, and fewer vans with the real volume. The whole fleet's day came from 32 vans of 250,000 edits. That is unfair to
Larch at the start, since no step can be made until a 4 MB upload ends, and fair to it in the download, which is the night.

## The import filled the disk

100 million rows on standard input filled 24 GB, though they take 7 GB once stored. The sorter's file was uncompressed and was kept
until the save ended. It is now compressed and given back as it is read; see `sorting-imports.md`. We had tested large imports only on a
disk with room to spare.

## Retention broke the chain, and every van fell back to comparing trees

In the first night of 8 million edits the vans stopped at the sixth step of 32. The depot's disk was filling, so retention kept only the
newest mainline or two. The encoder runs a step or two behind the merger, and the mainline that it was to encode from had gone. The depot
published a head with no delta, and each van threw away the steps that it had queued and began to compare trees, at five times the bytes.
Nothing was wrong with any answer, and no test had failed: the fallback hid the fault.

Retention now keeps every mainline from the published head on, and a van applies the steps in hand before it falls back. An earlier, dense
night had shown the same thing for stored deltas, which now stay six hours unless the disk is filling. Both allowances were shares of the
store's size, chosen with a 140 GB store in mind, and neither had been tried where a night is a large share of the data.

That night also had vans collecting after every step, because a step wrote an eighth of their store. They now wait for a third while mainline is
moving. A step of 250,000 edits cost a van about 21 s of CPU before, and 17 s on average after.

## A follower took itself for the leader

With 800 vans, depot-8 left the shared chain within two seconds, in both of the first two nights. The furthest depot leads, and a depot judged
the others by the heads that they had published. But a follower replays steps that the leader has merged and not yet encoded, so it can be
ahead of everything it has heard. Two leaders are harmless to the result, and they cost time: the chains rejoined in one step of 79,000 edits,
which vans could not begin to apply until they had all of it.

The direct fix was to tell other depots of each merge at once. It changed a message just after the format was frozen, so it was taken back
(0de8808, f57a12d). Instead a depot counts another as its equal if that one has what it had itself 8 s ago. In the later nights that we traced, the
depots made the same steps unless a fault parted them. We did not repeat the night with no fault, so the gain in time is not measured.

## A new depot fetched the founding import twice

Depots that were seeded from a local import took far longer to clone than vans. We first blamed the 800 admissions that were streaming past, and did
find that each one rehashed the whole roster, but it happened again with 30 vans. A new depot asked for commits as soon as it saw a mainline that it
lacked, so it fetched the import as a commit, against an empty tree, and then again as mainline. It now takes mainline first.

## Left as it is

- **Three links gave 0.70 of the one-link night at best,** not 0.4. The first 25 s run at one link or less, while depots are still decoding uploads and
  steps are small; after that a van gets 2.3 to 2.8 links. On a whole day that would come to about 0.42, but we did not run one.

Slow depots and the end of a split were taken up later: see `slow-depots-and-splits.md`.
