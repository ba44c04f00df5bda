# T18: a ruling left out the vans of its own depot's earlier key

Found by an audit. The fix of T1 caused it.

**How it showed.** A thief revoked a depot's retired key, with a list that lacked a van. After that depot's ruling the van was out, and nothing named it.

**Fix.** A ruling undoes revocations of a favoured depot's retired keys, which stay out by their retirements. `recover` also lists members that are out by their chain.

**Test.** `a_ruling_keeps_the_vans_of_its_depots_earlier_key_and_not_the_heir_of_a_revoked_van`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
