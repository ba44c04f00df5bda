# T5: retiring a depot, or a ruling, let a stolen van back in

Found by an earlier review.

**How it showed.** A depot revoked a van and was then retired or ruled out by one that had not heard. The van was in. Recovering in two steps did the same.

**Cause.** A revocation that arrived after its signer's was not heeded, and a ruling quashed those for good. Tests pinned that choice.

**Fix.** [Every revocation counts](../doubt-keeps-a-key-out.md) until a ruling names its member. That page has the cost. The tests that expected a late revocation
to be ignored now expect the member out, and reported.

**Tests.** `a_revocation_outlives_its_depot_though_neither_revoker_nor_ruling_had_heard_of_it` and `a_struck_depots_revocations_count_through_every_step_of_its_recovery`,
in `crates/trust/tests/disputes.rs`.
