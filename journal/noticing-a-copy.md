# Noticing that a replica is a copy

**The problem.** A copy may hold saves that its original went on to commit, change or take back. Release 0.1 dropped those that
equalled a write in the original's next commit. That was a guess, and wrong both ways. A crew that typed the same value after a restore lost
its save. A key that the original had deleted again before committing came back with no conflict.

No rule on values can do better, since the stored trees are the same in both cases. So `backup` seals first, and leaves nothing to guess. Any other copy seals
the saves that it finds as joins, which replace nothing. The price is a conflict on each such key unless the original wrote the same value and left it.

## Who can tell

| Kind of copy | Told by |
|---|---|
| `backup`, even if moved into place | Its record names no place |
| `cp`, `tar`, or `mv` to another file system | The directory's inode and birth time |
| Old files put into the same directory | The same of `segments/` |
| A disk image, a snapshot, a copy of a 0.1 replica, a reused inode where there are no birth times | Only a peer |

The device number is left out, since it changes from one boot to the next. A false alarm costs conflicts and loses nothing.

Each commit names its author's *life*, a number that changes whenever a replica finds that it is a copy. A commit of this life that the replica did not make
exposes an image, which then voids its token and invitations. An image's saves do not depend on that: [depots judge them](disk-images.md).

**When to seal.** Sealing on opening would be simplest, but then reading or verifying a copy would change it, and show conflicts where the crew had saved
values. So the saves are marked, and sealed before the branch is next written. They cannot wait longer, folded with newer saves: a save that
returns such a key to its old value would then be no change at all, and would be lost.

**A backup under a stream of saves** cannot seal and copy in one step without holding every branch's lock, which can deadlock with transactions. It leaves out the saves
that came between the two, all of which are later than the call.
