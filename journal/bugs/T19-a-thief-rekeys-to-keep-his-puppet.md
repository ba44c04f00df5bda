# T19: a thief who replaced his depot's key kept his hidden members

Found by an audit.

**How it showed.** `revoke NAME` passed over the depot's first key, as it was out already. Its only revocation was its own retirement, whose list the thief had written.

**Fix.** Revoking a name revokes each of its keys that no depot has firmly revoked, and for a depot that includes retired ones.

**Cost.** Retiring a depot also shuts out the vans of its earlier keys that the revoker has not heard of, as it does those of its last.

**Test.** `a_thiefs_hidden_van_outlasts_neither_his_new_key_nor_a_new_recovery_key`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
