# S385. A cancelled put-back hides a van's merged write

**Found by** the crew model, at seed 615002907.

**How it shows.** A crew writes an earlier value again and puts that back, and a depot reverts the put-back. The van then merges another crew's unsent change of the earlier value, and shows only that.

**Cause,** from reading the code. `delivered::unheard` leaves out a write that one of the van's commits withdraws, and does not look for a cancellation.

**Fix.** A van cannot read the cancellation. [Every unmerged key that mainline has overtaken is marked](../a-van-marks-what-mainline-has-overtaken.md).

**Test.** `or_marks_the_key_after_a_depot_has_cancelled_its_put_back`, in `testing/model/tests/a_branch_shows_a_kept_side.rs`.
