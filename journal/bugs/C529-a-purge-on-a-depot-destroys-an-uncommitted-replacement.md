# C529. A purge on a depot destroys an uncommitted replacement

**Found by** the review of the fixes to custody.

**Open.** A test that is expected to fail shows it.
