# T34. A depot that never heard of a revocation ends the hold, and the revoked van writes to mainline

**Fixed.** Found by an audit of the fixes. e7d3cb9 has it too, as it has no hold.

**How it showed.** A van was revoked while the second depot was off line. The first depot was restored on a new disk, and the honest second depot called it, which ended the hold.
The revoked van then synced, and its write merged.

**Cause.** The hold ended on a peer's word: any depot's, or that of all the vans in the backup. No peer can know that it has heard everything. The same cause let a stolen depot in if it called first,
and a stolen van if only later vans had heard. The list of awaited vans also never emptied beside a wiped van's key, or on a link that was already open.

**Fix.** Only the operator ends a hold, and it holds depots off as well as vans. The lists of vans that had called or been invited are gone, and so is a field of the greeting.
[What survives a restore](../what-survives-a-restore.md) has the argument and the cost.

An audit then found two faults in the manual's steps, which are rewritten. Letting the fleet call first lets a stolen depot tell of its thief's vans, as in [T27](T27-a-thiefs-known-admissions-stay-in.md).
And `rekey` does not shut out a forgotten van that another depot admitted. `status` also now names the hold on a copy that nothing has written to.

**Our wrong guess** was that listing the case under the manual's limits would do.

**Tests.** In `a_restored_depot_forgets_no_revocation.rs`, `nor_does_another_depot_since_it_may_be_stolen_or_not_have_heard` and `nor_a_van_that_joined_after_a_backup_which_lists_none`, which fail without the fix.
The model of thefts now excuses no thief after a restore, and predicts each hold.
