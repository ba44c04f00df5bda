# S216. Undo refuses a split that never left the van

**Found by** the review of the manual.

**Open.** A test that is expected to fail shows it.
