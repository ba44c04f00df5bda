# C530. A deleted photo travels after many uncommitted saves

**Found by** the review of the fixes to custody.

**Open.** A test that is expected to fail shows it.
