# N401. A sync that is run on a depot merges nothing

**Found by** the review of the core.

**Open.** A test that is expected to fail shows it.
