# L3201: A van's revert hid a conflict over a lot

**Found by** random stories of survey crews: seeds 711686 and 713177. [L3002](L3002-a-van-shows-a-reverted-piece-again.md) had the same cause.

**How it showed.** A van reverted its own split or deletion, which was one side of a conflict. It then showed the other side as settled, and the crew split or renumbered that. A deletion was lost, or land was covered twice.

**Cause.** A van takes a withdrawn write out of a conflict by its value, as if each side were one write. Three kinds of conflict are not like that:

| The conflict | What the van now shows |
|---|---|
| A deletion against a split or against a revert. The deleted lot is a side, though nobody saved it | The key is absent, since the other write has freed it too |
| A late file's deletion against a split | The conflict stays |
| Work on a piece against the revert of its split | The withdrawn write gives way to what it had replaced, so the conflict stays |

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`, and `reverting_a_split_or_the_deletion_that_it_met_does_not_show_the_parent`.
