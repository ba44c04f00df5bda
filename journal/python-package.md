# A dict with branches, in Python

The classes that users see are Python, on a small native module. That gets `Mapping`, docstrings and strict typing
for nothing, and costs a few Python calls on each operation. The hard parts were all about waiting.

## Ctrl-C

Python runs signal handlers only on its main thread, and only when asked. A save that waits for another process's
transaction is inside `flock`, and cannot ask.

| Option | Result |
|---|---|
| Release the GIL and block | Ctrl-C does nothing until the other process lets go |
| Pass a cancellation token through the library | touches every lock, for one caller's sake |
| **Hand the call to a helper thread, and check for signals every 50 ms** | one mechanism for locks, peers and long work |

Only the main thread hands over, and it keeps its helper between calls. The price is two wake-ups: `status` takes
64 µs against Rust's 33, and one save took 0.56 to 1.1 ms against 0.44 to 0.78 (both sizes, six runs).

An abandoned call could land later, after a newer write to the same key. So a save's stream of edits, which is read
under the branch's lock, fails once its caller has gone. The check also runs after the last edit, since `clear` has
none. Merges and syncs have no such hook, and finish in the background.

## Transactions

An optimistic `with` block cannot be run again, so every caller would need a retry loop. The block holds the lock
instead: a helper waits inside Rust's closure until the block ends. A write around the transaction from the same
thread would then wait for itself, even through a second `open` of the directory, so open transactions are noted by
thread and path, and such a write raises.

## Fork

Refusing calls in the child is not enough. Pins are in shared memory and locks belong to shared open files, so a child
that merely *drops* an inherited snapshot would unpin what its parent is reading. Every native object therefore leaks
itself in a child. Letting the child open the replica afresh would work until a job was large enough for rayon's
pool, whose threads did not survive the fork, and would then hang. One rule that always fails is kinder. What is left:
a child keeps its parent's descriptors, so a lock held by a parent that is killed lasts until the child exits.

## Speed

The guess was that copying values would dominate. It is the count of calls and objects. Before and after 8285db9,
which took two Python calls out of a lookup and made a scan's first chunk 12 items instead of 8 (10,000 keys, three
runs each):

| | Before | After | Rust |
|---|---|---|---|
| Scan 10 keys | 14 to 18 µs | 8.2 to 10 µs | 1.2 to 3 µs |
| Get from a branch | 3.8 to 5.1 µs | 2.6 to 3.9 µs | 1.4 to 2.9 µs |

At 5 million keys neither change stood out from the noise. Ten keys also suit the new first chunk, which flatters that row.

A scan's own cost was still four atomic operations an entry to share it, and objects for a whole chunk before the first was
taken. Since 26834fb a chunk is copied into one buffer through a lending cursor, and each object is made as it is taken.
That commit also gave range bounds the quick search. CPU time on 10,000 keys, the best of 15 passes in each of two runs:

| | Shared entries | Lent entries |
|---|---|---|
| The first item of a scan | 3.2 to 3.3 µs | 1.0 to 1.1 µs |
| Ten items | 3.5 to 3.6 µs | 1.8 to 1.9 µs |
| Each item of a whole scan | 162 to 164 ns | 75 to 77 ns |

Importing 5 million rows took 7 s against Rust's 3.7 with no Python in the loop. The allocator is the likely cause,
and that is untested. The program's mimalloc turns huge pages off with a `prctl` for the whole process, which a library
must not do to its host, and with them on it used nearly three times the memory.

## Types

`Mapping[bytes, bytes]` looked right, but under `mypy --strict` it makes `"key" in branch` an error. The key type is
declared `Any`, and each method says what it really takes and gives.
