# S901. A cherry-pick and its resolution vanished

**How it showed.** A crew picked `A` beside its committed `B`, resolved the conflict for `B`, and reverted the commit of `B`. The key went back to its base.

**Cause.** The pick and the resolution were both uncommitted, and folded into no change. So nothing had written `B` again.

**Fix.** A save that would settle an uncommitted conflict back to the committed state seals the conflict first. The resolution is then a write of its own.

**Test.** `a_resolution_is_a_write_even_if_it_cancels_a_pick`, in `crates/larchdb/tests/history/a_commit_carries_its_saves.rs`.
