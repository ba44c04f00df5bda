# N209. A wait never ends beside a program that keeps committing

**Found by** the review of a record against the promises.

**Open.** A test that is expected to fail shows it.
