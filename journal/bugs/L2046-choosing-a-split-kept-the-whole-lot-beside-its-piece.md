# L2046: Choosing a split kept the whole lot beside its piece

**Found by.** An independent test of merging.

**How it showed.** With no outlines, a sale of the whole lot stayed under the number of a piece.

**Cause.** Only outlines told a piece from the whole.

**Fix.** Each value is judged by the use of the key that it was written for ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_sale_of_the_whole_lot_does_not_stay_beside_its_piece`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
