# Packs of history

**Problem.** Each commit on a depot was a record in both copies of the catalog, and two or more small trees. Every collection visited them all, and a new depot
asked for each by itself, at 1.5 ms of processor time and a file at each end.

## Where the bytes go

| Option | Why, or why not |
|---|---|
| Files of their own, in order of arrival | Depots take commits in different orders, so no peer could mend a file by its bytes. It also needs an index by id, and its own rules for crashes, room, scrubbing and backups |
| One tree of all old commits, by id | Ids sort by height, which is nearly the order of arrival, and the tree is the same on every depot. But damage that no peer can mend would mean writing all of it again |
| **A tree for each range of ids** | The same, and a damaged one is a few megabytes. Collection reads only its inner nodes. The store's own compression, checks, repair and backups apply as they are |

## How a reader gets a commit's trees

About 90 places read a commit and then walk its trees, often through another session.

| Option | Why, or why not |
|---|---|
| Give them lists of edits in place of trees | Every one of them would change, and large commits would need a second path |
| Build the trees in the session's memory | They would die with the session, and a long read would fill that memory and spill to the disk |
| **Give each node a place that names its commit** | The cache holds them while they are wanted, and a miss builds them again. No reader changes |

## A new depot

It asks for ranges of ids, and gets the packed bytes with the ledgers that they name, each as changes to the last. It checks every commit against its id, which a depot has signed
as part of mainline. It does not check the authors' signatures: that alone would take 100 µs a commit, and a depot that wished harm could sign a false mainline.

Larch 0.2 refuses the request, and the clone then goes on as before. An ability in the greeting would have cost every van's every link its bytes.

## Not built

- **Serving before all of history is here.** Any withdrawal or late commit may need a key's oldest writer, and the index of twins needs every header. A merge that lacks one fails
  as a whole step, so commits would have to be put off one by one. That changes what a depot may merge, and needs the crew model first.
- **Leaving out old values.** They are most of a packed commit. Each is the new value of an earlier commit, but finding it would make one read depend on a chain of others.
