# N527. An unmergeable commit stops a crew that undid a slip

**Found by** the review of the fixes to the night.

**Cause.** A slip and its undoing must merge in one step. That step grew to take every lower commit, including one that could not merge.

**Fix.** It takes only the commits that are bound to it, and those that they need.

**Test.** `when_the_other_crew_has_undone_a_slip`, in `one_commit_holds_up_no_other.rs`.
