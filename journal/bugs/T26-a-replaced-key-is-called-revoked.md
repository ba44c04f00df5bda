# T26: a bundle that a replaced key signed is refused with the wrong advice

**Fixed.** An audit suspected it, and an experiment showed it.

**How it showed.** After a van's or a depot's `rekey`, an earlier bundle was refused with "NAME has been revoked", and the advice to get an invitation and a new key. The member was in good
standing. `--reply-to` said the same.

**Cause.** A retirement is a revocation, and had the same refusal.

**Fix.** Bundles have a refusal of their own for a key that retired, unless its name has been revoked too. It says to make the bundle again. The exit code is still 6.

**What it costs.** A Rust program that matched `Refusal::Revoked` for this now sees `Refusal::KeyReplaced`.

**Test.** `a_bundle_that_a_replaced_key_signed_is_refused_for_that_and_not_as_a_revoked_members` in `revoked_keys_stay_out.rs`.
