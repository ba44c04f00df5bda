# N50. A neighbour that could not write stranded a van's day

**Fixed.**

**How it showed.** A van with no depot gave its commit to a neighbour that could not store it. The other neighbour was never asked.

**Cause.** The van took any bytes on the link for progress. Each of the neighbour's retries fetched the same bytes again, and so renewed the wait.

**Fix.** Only a stored commit renews the wait. A second of traffic makes up for one idle second, so a steady upload keeps its carrier, and retries with pauses do not.
A neighbour also says when it has failed to store a commit, and its traffic then counts for nothing.

**Tests.** `retries_do_not_keep_a_wait_alive_as_a_steady_transfer_does`, in `sync/waiting/patience.rs`, and those in `sync/van/carriers.rs`.
