# N407. A reply by bundle waits for an open transaction

**Found by** the review of the core.

**Open.** A test that is expected to fail shows it.
