# F901: A van refused rows whose keys had never existed

**How it showed.** After one deletion anywhere, a van that joined later refused every new row of a table. `--keep-newer` then saved none, and counted them as unchanged.

**Cause.** The ledger said how many keys a commit had deleted, but not which.

**Fix.** Every replica [knows which keys were deleted](../knowing-which-keys-were-deleted.md). Rows that are left out are named, and are not counted as unchanged.

**Tests.** `cli/new_rows_are_told_from_deleted_ones.rs`
