# N402. Work that was held is never given to a neighbour

**Found by** the review of the core.

**Open.** A test that is expected to fail shows it.
