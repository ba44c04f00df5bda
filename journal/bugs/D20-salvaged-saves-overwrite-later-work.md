# D20. After `salvage`, stale saves went out as ordinary writes

**Found by** an audit.

**How it showed.** A van saved a typo, put it back and delivered its day. It lost the end of its log, and its next bundle put the
typo on mainline with no conflict.

**Cause.** Salvage knew that commits were lost, and left no sign.

**Fix.** The new log ends with a commit that marks the replica as a copy, so the store never opens without it.

**Tests.** `saves_that_outlive_a_salvage_replace_nothing` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** Uncommitted saves become conflicts after such a salvage.
