# S4. A cherry-pick after a revert brought nothing back

**Found by** an earlier review.

**How it showed.** By field, a van reverted its side of a conflict and picked it again before syncing. Mainline had no such side.

**Cause.** The guess still had the withdrawn side, so the pick found its value there and saved nothing.

**Fix.** A pick or an imported row is treated as any other save of a guessed value. See [the design](../guessed-states.md).

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_pick_brings_back_a_side_that_the_van_still_shows`.

**Cost.** As for S3.
