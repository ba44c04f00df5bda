# F235. Resolving rival splits on 0.2 leaves both

**Found by** the review of the manual.

**Open.** A test that is expected to fail shows it.
