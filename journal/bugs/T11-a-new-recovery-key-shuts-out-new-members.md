# T11: after the recovery key was replaced, new vans refused the honest depot

Found by an earlier review.

**How it showed.** `clone` exited with 6 at a depot that only the old key's ruling kept in.

**Cause.** A new replica trusted only the new key, and dropped the ruling that the older ones still heeded.

**Fix.** A new replica takes the standing ruling from its inviter, together with the key to trust.

**Rejected.** Signing the ruling again with the new key, which would sign a thief's.

**Test.** `a_new_van_heeds_the_ruling_of_a_recovery_key_that_has_been_replaced`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
