# S113. A write buried the value that a copy had brought back

**Found by** the crew model, at seed 141000824.

**How it showed.** A crew commits `C`, and saves the old value again. The disk is copied, and the original sends that put-back. The copy sends the save too, and then reverts it, to have `C` again.
Another crew, which has the put-back and not the revert, writes `B` over a third value. Mainline held `B` alone, though that crew was never shown `C`.

**Cause.** The revert doubts the original's put-back, by clause 2 of [rule 4](../disk-images.md). A depot replays a key from the highest commit down, and learned of that doubt only when it came to the revert.
If `B` was higher, it had by then buried all that its ledger held. So the result went by the commits' ids. Depots still agreed.

**Fix.** A withdrawal is looked at as soon as it enters the window, as a rejection is. If it cancels a put-back, nothing more is buried.

**Test.** `a_value_that_a_copy_brings_back_outlives_a_write_that_was_never_shown_it`, with `B` at three heights.
