# D2342. A cancelled invitation still worked at another depot

**Found by** an independent test.

**How it showed.** A name had an unused invitation at two depots. `revoke NAME` at one said that it had cancelled them, and the other's still admitted a stranger.

**Cause.** A revocation is about a key, and the name had none, so nothing was signed.

**Fix.** It signs a decision about the name. A depot that learns it voids that name's unused invitations, and revokes any key that it had admitted under the name meanwhile.

**Test.** `cancelling_a_names_invitations_cancels_another_depots_too`.
