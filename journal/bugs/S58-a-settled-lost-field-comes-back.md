# S58. A written-off field comes back as a side after a crew has settled it

**Found by** `turmoil-by-field`, whose rule `nothing_comes_back` broke in one run.

**How it shows.** A van edits `use`, and then `zone`. The first commit is written off, so `use` is in dispute between the old value and the one that the second commit carries.
Another crew settles that with some other value. When the first commit turns up, its `use` is a side again.

**Cause.** A write never counts as having seen a commit that its mainline had written off, which docs/design/history.md has said since format 2. Rule 1 then began to show such a commit's field
as a side of the later edit, so a crew can now have seen one of its values.

**Fix.** [Rule 10](../rule-10.md).

**Tests.** `testing/model/tests/a_late_commit_stays_settled.rs`. The model's oracle now requires the field to stay gone.
One rarer history there, with a cherry-pick, is still expected to fail. The turmoils' `nothing_comes_back` no longer excuses this bug.
