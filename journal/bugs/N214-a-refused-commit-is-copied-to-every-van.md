# N214. A refused commit is copied to every van

**Found by** the review of the night.

**Open.** A test that is expected to fail shows it.
