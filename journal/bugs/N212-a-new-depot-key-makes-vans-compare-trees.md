# N212. A new depot key makes vans compare trees

**Found by** the review of the night.

**Open.** A test that is expected to fail shows it.
