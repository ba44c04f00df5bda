# D16. Saves were confirmed on copied files that were never synced

**Found by** an earlier review.

**How it showed.** A power cut just after the manual's restore, or after `clone --seed`, took the whole replica.

**Cause.** A save syncs only the log, and trusts that every other file is durable.

**Fix.** The lock file remembers the inode, birth and time of change of `head` as Larch last wrote it. If the first process finds
another, it syncs every file and the folders above. That also catches files overwritten in place. A linked seed is synced as it is
linked.

**Tests.** `crates/store/tests/store/copies_are_made_durable.rs`, and the scenes `restore` and `copied-seed` of `python -m
checks.sync_order`.

**Cost.** One sync for each segment, once after a copy, an upgrade or a `chown`.

**What failed.** Syncing when the replica notices that it is a copy would miss the commits that come before that, such as a
migration's.
