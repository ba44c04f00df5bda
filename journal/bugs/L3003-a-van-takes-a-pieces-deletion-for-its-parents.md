# L3003: A van takes a piece's deletion for its parent's

**Found by** random stories in which vans resolve, and then by reading.

**How it showed.** Two splits left equal pieces under the parent's number, and one crew deleted its piece. A third van that kept the deletion asked whether the splits stand. Answering no dropped the other pieces.

**Cause.** The van reasons that a side which had seen the split would have replaced the split's side. With two equal pieces, the other one is still there.

**Fix.** If the splits differ in any other way, the van now refuses. If they are the very same, the lineage has one change, and the conflict looks just like a deletion of the parent against one split. That stays open, since refusing it would refuse that ordinary conflict too.

**Test.** `the_deletion_of_one_of_two_equal_pieces_does_not_pass_for_their_parents`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`, and [a script](../../checks/open_bugs/a-van-takes-a-pieces-deletion-for-its-parents.py) that is expected to fail.
