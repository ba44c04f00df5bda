# N211. A bundle between two vans carries all the data

**Found by** the review of the night.

**Open.** A test that is expected to fail shows it.
