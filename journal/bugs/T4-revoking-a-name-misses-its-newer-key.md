# T4: revoking a name missed its newer key

Found by an earlier review.

**How it showed.** A van took a new key at one depot, and was revoked by name at another that had not heard. It went on writing.

**Cause.** A revocation names one key, and nothing acted on the name.

**Fix.** A depot that learns a revocation revokes the namesakes that it had before and that the revoker did not know: see [heirs](../doubt-keeps-a-key-out.md).
`revoke` also signs a revocation when all the keys that it knows by that name are out, since the old key's retirement travels faster than the new key's admission.

**A wrong guess.** Comparing the dates of the admission and the revocation. The thief can use the invitation after the revocation, at a depot that has not heard.

**Cost.** A van that is revoked separately at two depots, and replaced before they sync, has its replacement shut out, and needs a new invitation.

**Tests.** `revoking_a_name_covers_a_key_that_it_took_elsewhere_and_not_the_van_that_replaces_it`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`, and
`a_revocation_covers_the_namesakes_that_came_before_it_unknown_to_its_signer`, in `crates/trust/tests/disputes.rs`.
