# N461. Syncs never bring a lost commit back through two vans

**Found by** the review of the core.

**Open.** A test that is expected to fail shows it.
