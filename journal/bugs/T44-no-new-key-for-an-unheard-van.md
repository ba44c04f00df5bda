# T44. `invite --rekey` refused a van that the depot had not heard of

**Fixed.** Found by an audit of the fix for [T38](T38-an-unheard-van-cannot-be-reinstated.md).

**How it showed.** A depot admitted a van and was lost, and the other depot revoked it. The manual's only remedy for the van is a new key, and its first step exited with 3.

**Cause.** The program refused `--rekey` for a name that it did not list, to catch a slip of the pen. The library and Python never did.

**Fix.** It invites the name, and says in a note that it knew none such. A wrong name or role is still refused, by `rekey`.

**Test.** `so_does_one_that_only_a_lost_depot_knew` in `cli_thefts_are_recovered_from.rs`.
