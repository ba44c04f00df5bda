# D29. Nothing but `sync` knew that edits were set aside

**Found by** two audits, in five ways. The fix of D1 brought most of them in.

**How it showed.** Reads failed for a few seconds, and a rescue set a day's edits aside. The disk recovered. `get` gave older values,
`wait` said that a depot had all the work, a backup lacked it, and a local branch merged as empty and was then deleted. When the edits
did come back, `undo` took them in place of the crew's last save.

**Cause.** A rescue changed every branch at the first failed read. Only `sync`, `bundle create` and a scrub took edits back or named them.

**Fix.** Fewer heads change. A bundle, and a sync's first try, touch only the default branch, and a server goes on without a node only
once reads of it have failed for 20 s. Opening the replica, `wait`, `merge` and `backup` take back what can be read. If a loss is still
untold, opening warns, `status` says that work is only here, and those three commands name it. A deleted branch returns with its
edits. What comes back is no move of the undo log.

**Tests.** In `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`: `a_bundle_leaves_local_branches_alone`,
`edits_that_can_be_read_again_are_in_all_that_speaks_for_the_branch`, `a_loss_that_nobody_was_told_of_ends_a_wait_unless_the_edits_are_back`
and `edits_of_a_local_branch_come_back_for_its_merge_or_after_its_deletion`. The server's 20 s has no test of its own.

**Cost.** A served van with a bad sector sends its day half a minute later. While edits are aside, each opening tries to read them.

**Reads.** While the edits could not be read, their keys gave the earlier values. Which keys were edited is part of what is lost, so Larch knows only a range, which may be every key.

The first answer refused every read there, and was undone. A van that only serves then refused for good the keys that its crew had entered again, and every count and export, though the crew must read the range to enter its edits.
Now only a read of one key is refused, and not if the key differs from the version that the rescue left. Scans, counts and exports run, and are marked provisional.

The refusal was first meant to end whenever the loss had been named. But `bundle create` rescues and names in one go, so the very next `get` would still have given the earlier value.
So it has a record of its own, which `bundle create` and `backup` leave, since they have asked no peer for the edits. `sync`, `wait` and `verify` end it.

That costs one more look at the records for each snapshot of a branch. A key that is entered again with its earlier value stays refused, since that save changes nothing.
The tests are `no_damage/lost_saves.rs`, `lost_saves_show_in_every_interface.rs` and `python/tests/test_lost_saves_are_not_read_as_earlier_values.py`.

**What failed.** The simplest rule is that a failed read never changes a head. But a bad sector fails in the same way for ever, and
would then keep a whole day on the van.

The warnings first went only to the log, which no command but `serve` has. The other commands now print them as notes.

A third audit filled the disk after the error had passed. The edits could not come back, a collection dropped them unread, and `sync` said that all
was delivered. Edits that can be read are now never dropped, and `sync`, `wait` and `status` count them as only here:
`a_full_disk_keeps_edits_that_can_be_read_again`. They need room to come back.
