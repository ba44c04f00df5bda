# S30. A write-off hid a van's own delivered save, with no tag

**Found by** an audit.

**How it showed.** A van's save had merged, and a restored depot wrote that commit off. The van got the new mainline from a neighbour, and its branch went
back to the old value until a depot merged the commit again. A value that the crew typed in again meanwhile ended in a conflict.

**Cause.** `install` put a written-off commit that was held back in the inbox, and tagged only if it was not held. The guard of S11 looked only at pending commits.

**Fix.** A van tags whenever its mainline loses a commit to a write-off. Its branch waits for any commit of its own that is on its way to a depot, whether
that was pending or had merged. Promise 67 has its first wording again.

**Test.** `so_it_does_a_save_that_had_merged_and_it_tags_the_mainline_that_had_it`, in `a_branch_has_all_its_own_work.rs`. The crew model and
`own_writes_show` now require the tag.

**Cost.** More vans make the tag, which keeps a version until it is deleted. The author's branch shows no newer work until a depot has the commit again.

**Tests that changed.** Three histories of the model have a van write on a mainline that has written off its own commit: both of `a_late_commit_stays_withdrawn.rs`, and
`a_write_that_was_shown_a_written_off_field_hides_no_other_crews_work`. The branch now waits, so it showed the van's own value, which the write rightly replaced.
Each has a `merge main` added to reach the old situation, and expects what it did before.
