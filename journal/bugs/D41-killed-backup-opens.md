# D41. A killed backup left a copy that opened

**Found by** work on earlier fixes to backups, which had left it open.

**How it showed.** `backup` was killed near its end. The copy opened, though it had been neither verified nor marked as a backup.

**Cause.** A store must have its `head` before it can be verified or written to, and nothing else kept it from opening.

**Fix.** The copy has a record from its first moment that makes it refuse to open. The commit that marks it as a backup removes that.

**Test.** `a_backup_that_is_killed_opens_only_if_it_was_finished` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs` stops it at every operation.

**Cost.** One more look-up at each opening.
