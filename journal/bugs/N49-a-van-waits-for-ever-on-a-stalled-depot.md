# N49. A van waited for ever on a stalled depot

**Fixed.**

**How it showed.** A depot's disk hung, or the depot was cut off while a commit ahead. None of its 12 vans tried their second depot, and its `/health` gave 200.

**Cause.** A link lived for as long as heartbeats came, and a process whose disk hangs still sends those. A van judged its depot only by uploads and downloads, so a request for a route had no deadline.

**Fix.** Every wait on a peer has a deadline, and all are in one table: `Awaited::limits`, in `sync/waiting/patience.rs`. Only progress renews one.
A fixed timeout on each call would also end long merges, so a replica says when it is busy for a peer. It also tests its own disk, and reports `stalled` to its peers and in `/health`.

**Tests.** `crates/larchdb/src/tests/no_wait_lasts_for_ever.rs`.

**A van's own watchdog could hang too.** With its file system frozen, a van never said `stalled`: the task that watches the disk also polled the store and wrote the report on links.
Both are now jobs on other threads. With `fsfreeze`, `/health` then gave 503 within about 15 s. A request that came sooner waited for the disk, and so hung one run of `hung-disk`. The check now runs on another thread, and its request is answered as soon as the node knows of the stall (`test_health_answers_on_a_hung_disk.py`).
