# D1. A read error that passed made repair destroy sound data

**Found by** an earlier review.

**How it showed.** A few failed reads during `bundle create` dropped 2,000 unsent edits. One during a repair emptied a segment,
and one during `salvage` cut off 190 saves.

**Cause.** `Error::is_damage` included `EIO`, and three callers made the loss permanent.

**Fix.** A failed read is tried three times, and is never damage. Whoever goes on without the bytes keeps them. A mend links the
old file as `unread-…`, where reads look for what the new file lacks. Salvage links the old log, and refuses if its reads fail
differently a second time. A rescue [sets the edits aside](../setting-work-aside.md), and takes them back once they read.

**Tests.** `crates/store/tests/store/a_passing_read_error_destroys_nothing.rs`, and `reads_that_fail_for_a_while_cost_nothing` and
`an_edit_that_a_bundle_had_to_leave_out…` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** A bad sector is read three times. Kept files take room until their segment dies, and edits that are set aside keep two
versions for up to 45 days. On a file system with no hard links, a mend or salvage that cannot read everything fails.

**What failed.** Refusing to rescue on `EIO` would be simpler, but one lasting bad sector would then strand a van's day. Salvage
at first refused only if no sector could be read; a disk that went away halfway through still cost saves. Saves that salvage could
not read stay in the kept log, but nothing takes them back from there.
