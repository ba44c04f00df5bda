# N207. `sync` blamed a healthy depot while its own commit was being encoded

**Found by** the review of the night.

**Cause.** Only nodes that were read or written counted as work, and the encoder can compute for minutes without either.

**Fix.** A turn at coding counts as work too, unless the disk is down.

**Test.** `coding_counts_as_work`. The review's script goes by the clock, so it is not in CI.
