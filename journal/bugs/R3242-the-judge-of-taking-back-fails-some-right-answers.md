# R3242. The judge of taking back fails some right answers

**Found by** tracing the stories that an independent judge failed, once [R3240](R3240-deleting-a-new-piece-cut-the-days-commit-in-two.md), [R3101](R3101-a-pick-overwrote-an-earlier-pick-that-changed-nothing.md) and [R3241](R3241-a-rejected-value-was-a-side-against-a-deleted-piece.md) were fixed. It still fails about one story in 1,000.

| The story | Larch | The judge | Why Larch stays |
|---|---|---|---|
| A crew deletes a piece, unaware that the office has reverted its split. This is most of them | Makes a conflict between the deletion and the piece | Allows no reverted value, even as a side | With no conflict the parent would return over the deletion, which the judge of land forbids. The deletion writes only that key, and a conflict needs a second side |
| After a split's revert, a crew or a pick deletes a parent that has come back | Deletes it | Takes that for half a split | The deletion was meant, and came after the revert |
| One depot rejects a value. At another, which has not heard, the crew corrects it and then puts it back | Gives the value from before the rejected one | Wants the rejected value | Otherwise an `undo` of the correction would bring rejected work into mainline. With the depots linked, the put-back is held |

The first could also be a conflict of lineage. Every deletion of a lot would then have to mark its lineage, and each rejection of a wipe would withdraw those marks. That was not built.

A second reading agreed on all three. It also found that the first attempt to excuse them in the judge would have hidden real faults: a rejected value in the split's own commit, and a put-back that merged after the depots had met.

**Test.** `a_deleted_child_conflicts_with_the_revert_of_its_change` in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs` requires the first answer.
