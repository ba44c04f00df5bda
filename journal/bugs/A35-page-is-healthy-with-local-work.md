# A35. The page said Healthy while work was only on a local branch

**Found by** an audit.

**How it showed.** `status` said "Only on this replica", and the page "Healthy" and "None is held up".

**Cause.** The heading looked at the default branch's work alone. By reading, it also missed a depot's own uncommitted saves.

**Fix.** It takes both from `status`, and the tile of unmerged work counts the local edits.

**Test.** `work_that_is_only_on_a_local_branch_is_outstanding`, in `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** A branch or tag that is kept with unmerged edits keeps the heading at "Work outstanding". `/health` is as it was.
