# A212. Merging a wide record by field outgrows a van

**Found by** the review of guards.

**Open.** A test that is expected to fail shows it.
