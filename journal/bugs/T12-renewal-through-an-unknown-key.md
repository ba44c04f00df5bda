# T12: a renewal through a key that the revoker did not know shut out known vans

Found by an earlier review.

**How it showed.** A depot changed its key, renewed a van, and was revoked by one that had not heard. The van was refused, though the revocation listed it.

**Cause.** Each link of a chain had to be kept, and the new key was not.

**Fix.** A chain is good if the revocation keeps any grant from the revoked key's on. A thief gains nothing by it: he could always renew a kept member directly.

**Test.** `a_member_stays_in_though_a_key_that_is_out_has_renewed_it`, in `crates/trust/tests/disputes.rs`.
