# T10: a stolen recovery key outranked its replacement

Found by an earlier review.

**How it showed.** A thief ruled with his clock ahead. A van that was told to trust the new key still refused the honest depot.

**Cause.** Greetings compared the ranks of rulings by different keys, so the new one was never sent.

**Fix.** A greeting says which key made its ruling and which is trusted. A new key's first ruling also drops the old one's reinstatements, which may be a thief's.

**Cost.** After a lost key is replaced, the next ruling must name again any member that an earlier one had reinstated.

**Tests.** `a_new_recovery_keys_ruling_outranks_whatever_the_stolen_one_ruled`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`, and
`a_new_recovery_key_carries_on_nothing_that_a_thief_ruled_with_the_old_one`, in `crates/trust/tests/disputes.rs`.
