# S58. A written-off field comes back as a side after a crew has settled it

**Open.** Nothing is lost, and the key is marked as a conflict.

**Found by** `turmoil-by-field`, whose rule `nothing_comes_back` broke in one run.

**How it shows.** A van edits `use`, and then `zone`. The first commit is written off, so `use` is in dispute between the old value and the one that the second commit carries.
Another crew settles that with some other value. When the first commit turns up, its `use` is a side again.

**Cause.** A write never counts as having seen a commit that its mainline had written off, which docs/design/history.md has said since format 2. Rule 1 then began to show such a commit's field
as a side of the later edit, so a crew can now have seen one of its values.

**No fix was built.** The settling write would have to replace the lost commit's claim to just those fields whose values it was shown, by way of the edit that carried them. That is a new rule of merging,
and [what a write replaces](../what-a-write-replaces.md) records how sight through written-off work has gone wrong before. A mistake there hides a write, where this bug only asks a crew twice.

**Tests.** `a_lost_field_that_was_refused_does_not_come_back`, in `crates/model/tests/a_late_commit_stays_settled.rs`, is expected to fail.
The turmoils still find and print such a case, under the rule `settled_lost_fields_stay_gone`, which is marked as expected to fail. It takes only a field that is still in conflict, was settled
from several sides, and was saved before a write-off that came before the settling. Every other value that comes back still fails the run.
