# T20: a ruling let in the newer key of a revoked van

Found by an audit.

**How it showed.** The newer key was out with its depot when the van's name was revoked, so it was not taken for an heir. Reinstating the depot let it in.

**Fix.** Heirs, and the keys that `revoke` signs for, include those that are out only by their chain.

**Test.** `a_ruling_keeps_the_vans_of_its_depots_earlier_key_and_not_the_heir_of_a_revoked_van`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
