# T30: `rekey` is refused while an app is saving

**Fixed.** Found by an audit.

**How it showed.** Beside two loops of saves, 7 of 8 tries said that the branch was being written. Nothing was lost.

**Cause.** It needs every branch's lock, and tried each only once, since waiting for several could deadlock.

**Fix.** It tries each for up to five seconds.

**What it costs.** Beside a transaction that stays open, the refusal comes that much later.

**Test.** `a_new_key_waits_for_a_save_that_is_under_way` in `revoked_keys_stay_out.rs`.
