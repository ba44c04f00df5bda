# D61. Every save compared two versions

**Found by** timing one replica beside 0.2, three times each in turn.

**How it showed.** 64 writers made 9,900 to 12,400 saves a second on parcels, where 0.2 made 17,700 to 19,000. On other shapes they lost up to half. One writer lost about a sixth.

**Cause.** A stint notes each key that a save takes back to its first value. It found a save's keys by comparing the versions before and after, under the branch's lock.
The save had just dropped the old nodes from the cache, so they were read and unpacked again. That was 15% of all processor time, and half of that of the thread which leads a group.

**Fix.** A group knows its keys. Before it writes, it looks up which of them the stint has changed already, and only those are looked at afterwards. By itself that took a save by 64 writers
from 164 to 173 µs of processor to 109 to 139, in memory and on a busy machine.

That lookup then took 13% of the leader's time. It walked each inner node from its start, to count ranks that nobody wanted, and now searches instead. The machine was too busy to show what that gained.

**What is left.** Timed beside 0.2 again, one writer on parcels was level with it. 64 writers made 13,700 saves a second against 17,600, and were 10 to 22% behind on the other shapes.
The lookup is the likely cause, but was not timed apart. In a group of over a thousand keys it could also deadlock in the caller's pool, so such a group now compares versions as before.

**Test.** `a_stint_notes_the_same_keys_whether_or_not_it_is_told_which_were_saved`, in `crates/larchdb/src/replica/group/tests.rs`.
