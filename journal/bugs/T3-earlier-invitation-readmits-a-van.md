# T3: a revoked van came back on an earlier invitation

Found by an earlier review.

**How it showed.** A van held an invitation for a new key. It was revoked at another depot, or by key, and the invitation still worked.

**Cause.** Only `revoke` itself cancelled invitations, by its literal argument.

**Fix.** Learning a revocation, in any way, makes the unused invitations for its name lapse, in the same batch. An invitation that was used before the word
arrived is [T4](T4-revoking-a-name-misses-its-newer-key.md).

**Not covered.** An invitation and a revocation that were both stored before the upgrade: nothing says which came first. The changelog says what to do.

**Test.** `an_invitation_dies_with_a_revocation_of_its_name_made_anywhere_and_by_any_means`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
