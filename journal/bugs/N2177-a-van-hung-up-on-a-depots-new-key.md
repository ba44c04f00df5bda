# N2177. A van hung up on a learned depot with a new key

**Found by** an independent test of 0.4.0.

**How it showed.** The van's own depot was dead, and the other had run `rekey`. The van never delivered.

**Cause.** A learned address had to show a known key before the greeting, which alone could bring that key.

**Fix.** The peer is greeted first, and must then be a depot.

**Test.** `a_learned_depot_with_a_new_key_is_greeted`.
