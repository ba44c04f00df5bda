# L3206: A split kept a sale that was reverted

**Found by** tracing [F2531](F2531-a-revert-met-a-files-edit-by-the-order-of-syncs.md).

**How it showed.** A van split a sold lot while the office reverted the sale. Both pieces kept the buyer, with no conflict.

**Cause.** A revert leaves a later write standing, and has no value of its own to set against it. The buyer had moved on to other keys.

**Open.** A fix was built, and undone. It added the record that the revert had left as a side, against a change that had found the same record as the revert. It passed thousands of random stories, but an independent test found three worse bugs in it:

| Bug | How it showed | Cause |
|---|---|---|
| L3400 | A van reverted one of two equal sales, and a split of that lot conflicted with a record that nobody wanted | What a van's revert leaves is only its guess, and a later write may have replaced it |
| L3401 | A crew renumbered the lot, and gave its number to another. Resolving left one lot under two keys, and the other under none | The key's value was credited to the first change, though a later commit had written it |
| L3402 | The office reverted two sales, newest first. Its side had the older one | The side was what the first revert had left |

A sound fix must settle the key without the change, and keep each side's real writers.

**Test.** [A script](../../checks/open_bugs/a-split-keeps-a-sale-that-was-reverted-meanwhile.py) that is expected to fail. For the first two of those bugs, `reverting_one_of_two_equal_sales_does_not_dispute_a_split` and `reverting_a_sale_does_not_dispute_the_next_lot_under_its_number`.
