# L2050: A revert and a late edit brought back a resolved side

**Found by.** A check of clients' requests against the promises.

**How it showed.** A side that a crew had replaced came back, under the name of the crew that reverted the other side.

**Cause.** Rule 16 counted a revert that only removed a side as a move of land.

**Fix.** Under rule 18 it is one only if no side had the outline that it leaves. The turmoils no longer excuse this.

**Test.** `reverting_one_side_brings_back_no_side_that_was_replaced`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
