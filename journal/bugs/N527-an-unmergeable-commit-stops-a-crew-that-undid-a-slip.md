# N527. An unmergeable commit stops a crew that undid a slip

**Found by** the review of the fixes to the night.

**Open.** A test that is expected to fail shows it.
