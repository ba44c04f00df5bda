# L3002: A van shows a reverted piece again

**Found by** random stories in which vans resolve, drawn so that all work falls on a few lots.

**How it showed.** A crew reverted its deletion of a piece, after the office had reverted that piece's change. The van showed the piece. The crew renumbered it, kept its own side of the conflict that followed, and so covered the land twice.

**Cause.** A van's preview takes the withdrawn deletion out of the conflict by value. It cannot see that the office's revert also stands behind that side. Mainline is right.

**Fix.** The record was a side only to show what the crew had deleted, so it goes with that deletion. See [L3201](L3201-a-vans-revert-hid-a-conflict-over-a-lot.md).

**Test.** `reverting_the_deletion_of_a_reverted_piece_does_not_show_that_piece`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
