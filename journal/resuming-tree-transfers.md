# Cloning by entries, and resuming

## Entries or nodes

The plan was to clone by whole nodes, each checked against its parent's hash. On paper that had three faults. A hash proves
that a node is the one asked for, but not that the tree is canonical, so the boundary rule would need a second
implementation as a checker. A half-fetched tree has holes, so it cannot be a record, and collection would need to know
about it. And a 4 KiB node compresses badly alone.

Sending entries through the one writer has none of these. The partial result is always a whole, canonical tree, so an
ordinary record pins it, and resuming towards a newer version is an ordinary reconciliation that starts from it. A clone
became a special case of reconciliation and needed no code of its own. Cloning by nodes was not built.

The price is that a lying peer is caught at the end and not at the first bad node. What was built is kept, and an honest
peer then corrects it at the cost of the differences. The root node proves the key count first, so the lie cannot be endless.

Speed is 267 to 282 MB/s on an idle 32-core machine, with about 6 cores busy for both ends. The first guess at the limit was the
sync between batches. Timing on a shared machine put 95% of the run in the tree writer and 4% in saves: the receiver feeds the
writer one batch at a time. Building distant ranges as separate trees and joining them would lift that, and was not tried.

## What a cut loses

A fixed piece size cannot serve both a LAN and a link that breaks every 200 KB. So the size follows the speed so far, from
96 KiB to 1 MiB, and from 16 KiB once a transfer has been interrupted. Saves come each time the traffic grows by an eighth.

Saving only the tree and finding the gaps again was considered. It would never finish on a link that breaks before the
descent reaches the entries. So the open gaps are saved too, at a few bytes each.

**A livelock that a test found.** With mainline changing after every cut, a 6 MB clone had made no end after 18 MB. Each new
version counted as a new transfer, whose first reply was large and was then thrown away in favour of the older partial
tree. That used up most of each 200 KB. Now the first reply is tiny whenever an unfinished fetch might be taken over, and the
same test costs 1.19 times an uncut clone. For the same reason a cut leaves a pin even if no reply had finished: the pin is
how the next try knows to ask for less.

## Smaller choices

- **Which codec.** The strong one makes a 130,000-key clone 5.1 MB where the fast one makes about 9, at ten times the
  processor time. Choosing by measured speed alone would trap a busy LAN in the strong codec, whose own slowness looks like a
  thin link. So a link must also be at least 20 ms away.
- **How much in flight.** With 96 MiB, a clone of 12 million keys on four cores peaked at 700 MB, too near a van's 1 GiB.
  48 MiB cost 4% of the speed (medians of 277 and 288 MB/s, inside the runs' range).
- **A wrong guess about repair.** A test that flipped random bytes never managed to damage a large value's inner nodes. They
  belonged to the newest commit, and the store took damage there for a write that a crash tore, and rolled it back. The
  store now marks each sync, and reports such damage.

Removing the server's pin fails four tests, and removing the root check fails two.
