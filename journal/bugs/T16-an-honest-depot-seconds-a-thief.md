# T16: an honest depot turned a thief's revocation into its own

Found by an audit, in two forms. The fix of T4 caused it.

**How it showed.** A thief revoked a member's old key, and an honest depot revoked the new one as its heir. That word was firm, so no `status` called it disputed,
and a depot that was struck in this way could not rule itself back in.

**Fix.** An heir's revocation names its cause, and is disputed, shielded against and reported as the cause's signer's word.

**Test.** `an_heir_that_is_out_on_a_thiefs_word_is_reported_and_its_own_ruling_lets_it_in`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
