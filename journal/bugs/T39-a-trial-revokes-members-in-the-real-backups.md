# T39. A `revoke` in a rehearsal is written into the real backups

**Fixed.** Found by an audit of restores. The fix for T14 caused it.

**How it showed.** A backup was copied to another directory, and a van and a depot were revoked there for practice. When the real depot was later restored, from that backup or an earlier one, it shut both out.

**Cause.** `revoke` added its word to every backup that the replica knew of, and a backup knows its own path and those of all before it.

**Fix.** Backups have no record of their own any more. It could never show that nothing was missing, so on a new disk the operator has to check the members in any case.

**What it costs.** On a new disk, `members` lacks a later revocation until a peer that has heard calls, or the operator repeats it. The depot cannot tell such a trial from a restore that was served, so after one
a restore of the earlier backups needs `members --confirm` on the same disk too.

**Test.** `a_copy_that_is_tried_out_elsewhere_revokes_nobody_at_its_original_or_in_its_backups` in `a_restored_depot_forgets_no_revocation.rs`, which fails without the fix.
