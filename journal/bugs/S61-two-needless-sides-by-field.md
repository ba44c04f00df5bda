# S61. Two rare histories ended with a needless side, by field

**Found by** the crew model, in 12,000 fresh histories. Seed 72101728 is mended, as [S115](S115-a-buried-guess-restates-every-field.md).

Seed 72003169 loses no write. A record is made and reverted, and the revert is written off. A crew then resolves a conflict on that key. When the revert turns up, the first record's lack of `site` is a side.

**Cause,** from reading. The resolution was shown that record's owner, as another side had the same one, and had not seen the revert. So it counts as an edit that rests on the creation, which therefore stays.

**Fix.** [Rule 10](../rule-10.md).

**Test.** `reverts_around_a_written_off_edit_leave_no_needless_side`, in `testing/model/tests/rare_meetings_end_right.rs`.
