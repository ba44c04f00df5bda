# S2. A crew's last save was sealed as a put-back, and dropped

**Found by** an earlier review.

**How it showed.** Two crews wrote B over A. One put A back, wrote C, took a mainline with both B's, and saved A. Mainline ended as B, with no conflict.

**Cause.** Sealing asked the van's view what a withdrawal would give. Under an earlier withdrawal of a merged write, that view is a guess.

**Fix.** A save is never a put-back while a pending commit withdraws a merged write to its key. See [the design](../guessed-states.md).

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_save_over_an_earlier_put_back_is_no_put_back`. The oracle's `is_rewound` is gone, and the model's test that pinned the loss now wants the save.

**Cost.** Such a save can conflict with another crew's, where a put-back would not have.
