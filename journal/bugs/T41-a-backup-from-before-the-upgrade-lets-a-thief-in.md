# T41. A backup from before the upgrade restores with no hold

**Open.** Found by a tester of restores. e7d3cb9 has it too.

**How it shows.** A depot is backed up by an earlier release, and upgraded. It revokes a van, and loses its disk. The backup is restored on a new one, and the revoked van syncs at once.

**Cause.** The hold starts when a record that the copy remembers is gone, and an earlier release kept none.

**Why it is open.** A copy that 0.1 made has the same bytes as a depot that is being upgraded for the first time, so no fix is possible for it. A backup by e7d3cb9 can be told, and could be held.
But it cannot tell whether its original ever ran this release, so every such restore would wait for the operator, also on the same disk and where nothing was ever revoked. We chose to let those
backups restore as their own manual says. The steps for upgrading now end with a new backup.

**Test.** `a_copy_from_before_the_upgrade_forgets_no_revocation_on_a_new_disk` in `an_upgrade_keeps_the_members.rs` is expected to fail.
