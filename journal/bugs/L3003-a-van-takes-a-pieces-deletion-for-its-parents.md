# L3003: A van takes a piece's deletion for its parent's

**Found by** random stories in which vans resolve, and then by reading.

**How it showed.** Two splits left equal pieces under the parent's number, and one crew deleted its piece. A third van that kept the deletion asked whether the splits stand. Answering no dropped the other pieces.

**Cause.** The van reasons that a side which had seen the split would have replaced the split's side. With two equal pieces, the other one is still there.

**Fix.** If the splits differ in any other way, the van now refuses. If they are the very same, the lineage has one change, and the conflict looks just like a deletion of the parent against one split. Refusing both would refuse that ordinary conflict too. So merging names the deleter's split on the absent side, and a van refuses an absence that has more commits than authors.

**Test.** `the_deletion_of_one_of_two_equal_pieces_does_not_pass_for_their_parents` and `the_deletion_of_a_piece_that_two_crews_made_alike_does_not_pass_for_its_parents`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
