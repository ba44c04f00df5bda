# S169. A lost field is a side again, if a pending pick opened the conflict

Nothing is lost, and the key is marked as a conflict. Release 0.3 ends the same way.

**Found by** the crew model, at seed 180025583.

**How it shows.** By field, a depot writes a commit off, opens a conflict with a cherry-pick, and resolves it before the pick is merged. When the commit turns up, its field is a side again.
If the pick is merged first, the key stays settled.

**Cause.** A resolution names [rule 10](../rule-10.md) only if it finds a write-off near the commits that its sides name. The sides of a pending pick name none.

**Fix.** It then searches the newest commits.

**Test.** `a_lost_field_does_not_come_back_if_a_pending_pick_opened_the_conflict`, in `testing/model/tests/a_late_commit_stays_settled.rs`.
