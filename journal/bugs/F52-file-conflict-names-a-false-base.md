# F52. A conflict that an import made gave the other side as its base

**Found by** an audit.

**How it showed.** An export showed `old`, the office saved `office`, and the clerk's `clerk` was imported. The sides were right, but the base was `office`. So it
looked as if the office had changed nothing. Nothing was lost.

**Cause.** The row joins the conflict, and a depot took the value that a join found for its base.

**Fix.** The import stores the exported value as the base of the conflict that it opens, and its commit names rule 3. A depot then takes that base, unless
another side had parted before that value was written. A row that joins a conflict which is open already leaves its base alone: that is where the earlier sides parted.

**Tests.** In `crates/larchdb/tests/files/imports_meet_other_work_truly.rs`: `the_base_is_what_the_export_showed`, `a_van_shows_that_base_before_a_depot_has_the_import`,
`a_long_base_is_kept_whole`. `a_side_that_parted_before_the_export_has_the_older_base` guards against taking the named base too readily.
The first three fail without the fix.

**Cost.** A depot with `e7d3cb9` holds back such a commit, and those built on it, until it is upgraded. No other commit names the rule.

**What was weighed.** A commit with the mark `join`, and the exported value as its old state, gets the right base under the old rules. But the import would have to commit at once, and
`history` would show a change from a value that the branch did not have. A clashing `cherry-pick` keeps its base, which a test has pinned since `e7d3cb9`.
