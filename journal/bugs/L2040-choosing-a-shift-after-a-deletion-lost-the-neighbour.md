# L2040: Choosing a shift after a deletion lost the neighbour

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** The office kept a deletion of 14, and then a shift that gave 14 to lot 13. That lot was under no key.

**Cause.** The absent key passed for a deletion of the new lot.

**Fix.** Each value is judged by the use of the key that it was written for ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_deletion_does_not_pass_to_the_lot_that_takes_its_number`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
