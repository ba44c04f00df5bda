# T1: reinstating a van let the stolen depot back in

Found by an earlier review.

**How it showed.** A van was out because the revocation of the depot that had admitted it did not list it. `recover --reinstate VAN` undid that revocation.

**Cause.** A ruling quashed every revocation that shut a favoured certificate out, also by its chain.

**Fix.** A ruling quashes only revocations of the keys that it names. It keeps their grants, and a grant that a ruling keeps is good whatever a revocation lists.
See [the rule](../doubt-keeps-a-key-out.md).

**A trap.** With that, a sound certificate may pass through an unsound key. So a ruling keeps each grant only if the chain *up to that grant* is sound.

**Test.** `reinstating_a_member_that_fell_with_its_depot_leaves_that_depot_out`, in `crates/trust/tests/disputes.rs`.
