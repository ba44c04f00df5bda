# S6. History gave values that mainline never had

**Found by** an earlier review.

**How it showed.** After A, B, C and reverts of B and then C, `get` gave A. `history`, `show`, a watch and a read at the revert gave B.

**Cause.** The guess was stored as the commit's new state, even on a depot, and printed as a fact.

**Fix.** A depot's branches settle such a key from all its writers. Its `history` and `show` do so for every marked key of a merged commit, which also mends commits that exist. Elsewhere the state is called provisional. See [the design](../guessed-states.md).

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_depot_tells_what_a_revert_really_left`, and the two tests beside it. The model has the fault `FalseHistory`.

**Cost.** A revert on a depot settles its keys three times. Each marked line of a depot's history replays the key's older writes.
