# S3. A save after a revert on a van was lost

**Found by** an earlier review.

**How it showed.** Two crews wrote B over A. One reverted its commit, saw A, and saved A. Mainline kept B, with no conflict.

**Cause.** The save equalled the guess, so it was in no commit. After a detour through another value it was taken for a put-back.

**Fix.** Every way of saving notes the values that it gives to guessed keys. One that would be in no commit is committed at once as a join. See [the design](../guessed-states.md).

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_save_of_the_guessed_value_arrives` and `whichever_way_it_is_saved`. The model requires a last save even if it seemed to change nothing.

**Cost.** Such a save makes a commit, seals earlier saves, and does not share a sync with other threads. Each commit writes one more small record.

**By field,** an edit of one field was also taken to leave the others as guessed. It now has the mark `restate` ([S23](S23-whole-mark-disputes-untouched-fields.md)), under [rule 1](../rule-1.md):
`a_record_that_is_saved_over_a_guess_arrives_with_its_guessed_fields`.
