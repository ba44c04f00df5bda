# T21: hearing of an heir made the replacement's invitation lapse

Found by an audit.

**How it showed.** A van was revoked and its replacement invited. Word of the van's newer key, and of that key's revocation, then voided the invitation.

**Cause.** Two things did: the heir's revocation, and the heir's having joined under the name. The first attempt mended only the first.

**Fix.** An heir's revocation voids no invitation, and a key that is out does not count as having joined.

**Test.** `an_heirs_revocation_spares_the_invitation_for_its_replacement`, in `crates/larchdb/tests/members/revoked_keys_stay_out.rs`.
