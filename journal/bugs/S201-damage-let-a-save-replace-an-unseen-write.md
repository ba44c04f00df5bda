# S201. Damage let a save replace a write that it had not seen

**Found by** a review of the known issues.

**How it showed.** The office changed a key and changed it back beneath a crew's unsealed save. With one leaf of the older mainline damaged, the save replaced the office's write.

**Cause.** The saves were then committed on the newer mainline.

**Fix.** The commit names the older mainline without reading its contents, since the newer one has the same states beneath the saves. If the older ledger or a pending commit is damaged too, the saves become joins, which can cost needless conflicts.

**Test.** `crates/larchdb/tests/sync/a_working_crew_sees_its_colleagues.rs`.
