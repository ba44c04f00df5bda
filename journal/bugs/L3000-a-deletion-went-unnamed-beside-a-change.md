# L3000: A deletion went unnamed beside a change

**Found by** random stories of survey crews, drawn so that all work falls on a few lots. These were 2 of 1,500.

| How it showed | Cause | Fix |
|---|---|---|
| A split was picked or checked in over a sale, while a crew deleted the sold lot. The pieces stood, with no conflict | Such a split only adds the absence as a side. Rule 18 looked for plain writes, so the two absences agreed | It also disputes a deletion with a change that added the absence |
| A crew deleted a lot and drew another under its number, while a second split the first lot. Keeping the split said nothing of the deletion | The new lot had replaced the deletion, so no side showed it | A depot's `resolve` puts the lineage in conflict, between the split and that deletion |

**Test.** `a_split_that_met_a_sale_still_conflicts_with_a_later_deletion` and `a_deletion_that_a_new_lot_hides_conflicts_with_a_split`, in `crates/larchdb/tests/land`.
