# T17: a new recovery key's first ruling let a thief's van back in

Found by an audit. The fix of T10 caused it.

**How it showed.** Only the old key's ruling kept a thief's van out, and the new key's first ruling started from nothing.

**Fix.** It carries on whom the old ruling kept out, and drops only the revocations that it undid or made final.

**Test.** `a_thiefs_hidden_van_outlasts_neither_his_new_key_nor_a_new_recovery_key`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
