# Devices: replicas of some ranges

## Problem

Every replica held everything, so a tablet could not join. About sixty places compare ledgers, and branches, undo, collection,
repair and backup all assume that each tree is whole.

## A slice is an ordinary mainline

A sparse copy of mainline's tree would have made "missing" an ordinary state of every walk. Instead a device holds the canonical
tree of just its keys. Cutting one from mainline reads and writes a few nodes at each edge, at any width.

Its ledger is an ordinary tree too. It lists the device's own commits, after one entry at height 0 that names the fleet's mainline
and the ranges held. The whole ledger would cost 34 bytes for each commit of the fleet, which is more than a small device's edits.

Keeping that entry in the tree, and not in a field of `Mainline`, changed no stored record. Every branch, tag and commit carries its
own ranges with no more code, so an old tag still answers rightly after the ranges change. Only three things know of it: sealing
names the fleet's mainline, comparing two ledgers orders their slices, and reads and writes check the ranges.

No peer has that ledger, so none could mend it. The device keeps a twin of it, with nodes of its own.

A device never seals a bulk commit, whose versions could be taken for mainline's. Its count of migrations has a high bit set,
so Larch 0.2 refuses to open it.

## A conversation of its own

Vans announce heads and pull commits. On a device's link that would cost 390 bytes for each step, put thousands of devices in the
list that paces a depot's steps, and rely on every caller never to pass a slice on. So the device asks, with three calls, and neither
end announces a mainline. The server looks twice a second whether mainline has changed in the device's ranges.

A depot's word over the authenticated link needs no further signature. A van adds a depot's signed step, and range proofs for
the contents, the conflicts and the ledger's entries.

## A ledger that nobody has

This is how 0.3.0 did it. It lost data, and [one id for a commit](one-id-for-a-commit.md) has replaced it.

A commit names its ledger by hash, and a device cannot supply the tree. The server looks in its own records, in the device's
pin, and then asks its peers. If a depot finds it nowhere, the device cherry-picks those commits onto that depot's mainline and
writes the originals off for itself, in one batch. Sealing them as joins would have been as safe, but would have made a conflict
of every edit.

At first the originals were then forgotten. That failed when a device reached a restored depot before a van did: the van's work waited for
an original for ever, and the stand-in brought back values that the van had corrected. So the device gives its originals to a depot that
seeks one. Once an original has merged, the device withdraws the stand-in, or the original on keys where a write has replaced only the
stand-in. Offering them unasked would make depots search their peers for a lost ledger at every sync, for ever. The restored depot
may never have had an original's ledger. It tries the lower part of each waiting commit's ledger, and asks each van that links.

A van that lacks the ledger does not carry the commit. Storing a commit with no ledger would have touched every reader of the inbox.

## Ranges that change

A range that is dropped stays while any branch has unmerged work in it, so no commit is ever laid over keys that are not held.
A partly held range is an error and not a shorter answer, since a program would take the missing keys for absent. For the same
reason a diff covers only what both versions hold, and a watch expires when a range is added.

## Limited members

A certificate's ranges make its holder a device, whatever its greeting says. So the requests of vans are never answered for it, and
a new one is closed to it by default. What is left is short: its slice, the history of its keys, and the trees in its own pin. Its link has its
own tree server and swarm, since the node's serve any tree in transfer by its hash, and tell neighbours which parcels they want.

Writes are checked in one place, where any commit from elsewhere is stored. A reader is a member that may write no key, and not one
that may make no commit: a full van reports a lost mainline with an empty commit.

## Widening

A van that is cloned with `--first` is a device that adds a part after each round, so cuts, failing over and the crew's work need
nothing new. A part doubles the keys held, up to a million. At the end its version is mainline's own, and only its ledgers are
wrong. It fetches mainline's, and the one that each of its commits names, so that it stays a second copy of its own work. One batch then
makes it a full van. Local branches and tags hold that back: filling them in would need old mainlines that a depot may have dropped.

## Figures

From one run of `benches/devices.py`, on 300,000 reference parcels and a link of 2 Mbit/s at 200 ms. The device holds 100,000 of them.
The van is a full one, of a fleet that has only those keys. Bytes are counted both ways at the link, with TLS.

| | Device | Van |
|---|--:|--:|
| First copy. SQLite with `zstd -19` is 6.19 MB | 3.97 MB, 18 s | 3.97 MB, 18.5 s |
| A sync of 400 edits, with 800 elsewhere | 4,142 B | 5,026 B |
| The same, with 8,000 elsewhere | 4,127 B | 4,998 B |
| 20 idle seconds | 216 B | 216 B |
| 20 seconds with ten steps that miss its keys | 216 B | |

With a million keys on one core, a sync of 20,000 edits and an export each peaked at under 90 MiB. The clone, over loopback, peaked at
329 MiB. A cache of 32 MiB, with freed pages returned sooner, took that to 263 and 291 MiB in two runs.
The rest was the 48 MiB of entries that a fetch keeps in flight, several times over once decoded. A quarter of the cache, which is 8 MiB on a device,
took three runs from 250, 296 and 312 MiB to 175, 179 and 173 MiB, in the same time.
