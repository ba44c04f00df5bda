# F252. A check-in holds every edited feature in memory

**Found by** the review of guards.

**Open.** A test that is expected to fail shows it.
