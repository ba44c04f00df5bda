# T46. A depot's new key voided its invitations, and nothing said so

**Fixed.** Found by the check of the promises. e7d3cb9 has it too.

**How it showed.** After `invite` and `rekey` at a depot, `clone` there said to use the invitation at the depot that made it.

**Cause.** An invitation names its depot's key, and the joiner shows the secret to no other. That is right: a key is often replaced because it was stolen, with the invitations.

**Fix.** The refusal and the manual say to ask for a new invitation. The old one stays void.

**Test.** `an_invitation_from_before_a_depots_new_key_says_so` in `keys_are_replaced_in_place.rs`.
