# S356. A doubted put-back ignores a revert of what it went back to (open)

**Found by** the crew model's dense histories. [S161](S161-the-releases-four-histories.md) had put it down to the check.

**How it shows.** A crew deletes `A`, writes `C`, puts the deletion back and reverts it. Its van shows `A`, and a save of `A` changes nothing. Its disk image keeps `C`. Mainline has the conflict of the deletion and `C`, without `A`.

**Cause.** The image's commit doubts the put-back, which then counts as a write of the deletion. The revert withdraws only the first deletion, and the last save is in no commit.

**No fix was built.** Committing every save that changes nothing over a pending put-back would make a crew that mends its own slip conflict with others.

**Test.** `a_save_that_changed_nothing_is_a_side_once_the_put_back_under_it_is_doubted`, in `testing/model/tests/doubts_end_right.rs`, is expected to fail.
