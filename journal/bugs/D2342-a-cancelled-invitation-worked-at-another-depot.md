# D2342. A cancelled invitation still worked at another depot

**Found by** an independent test.

**How it showed.** A name had an unused invitation at two depots. `revoke NAME` at one said that it had cancelled them, and the other's still admitted a stranger.

**Cause.** A revocation is about a key, and the name had none, so nothing was signed.

**Fix.** It signs a decision about the name, with the time. A depot that learns it voids the name's earlier invitations, and revokes any key that has used one.

The first fix had no time. A second independent test showed that it revoked an honest van that was invited at the right depot after a cancellation at the wrong one (D2372). Nothing but the two clocks orders those, and invitations go by the clock already.

**Test.** `cancelling_a_names_invitations_cancels_another_depots_too` and `an_invitation_from_after_a_cancellation_stays_good`.
