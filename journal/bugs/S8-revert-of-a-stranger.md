# S8. Reverting a commit that was never on the branch undid another crew's write

**Found by** an earlier review.

**How it showed.** A van reverted a local branch's deletion on its crew branch. Another crew had deleted the same key, and that was undone.

**Cause.** Equal values were taken as proof that the commit had been cherry-picked.

**Fix.** The exception is gone: such a commit is refused.

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_commit_that_was_never_on_the_branch_is_not_reverted`, and the model's step `stray`. Two tests of the exception now revert the commit that holds the pick.

**Cost.** A cherry-pick can no longer be reverted by the id of its source.
