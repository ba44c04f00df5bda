# S7. A deleted record came back on its crew's branch

**Found by** an earlier review.

**How it showed.** By field, a crew created a record, edited it, sent both, and deleted it. The depot's reply brought it back until the next sync.

**Cause.** Rewinding the edit split the starting state into claims for single fields. None of them matched the whole creation, which then looked built on.

**Fix.** The start's claims are joined into one value after each rewind, unless a field is in dispute.

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_record_that_its_crew_made_edited_and_deleted_stays_deleted`. The model requires that one line of saves shows its last.

**Cost.** None measured. Only the view of a van changes.

**Also.** An audit found that rewinding one side of a conflict never restored what that side had replaced, which hid the crew's own put-back.
It is now restored unless it is the conflict's base: `a_van_shows_the_earlier_save_that_it_put_a_side_back_to`.
