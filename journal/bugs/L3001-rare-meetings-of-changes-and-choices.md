# L3001: Rare meetings of changes and choices

**Found by** 3,000 random stories of survey crews, of which eight ended wrong. Two of them are right since [L2532](L2532-reverts-beneath-a-later-split-lose-a-lot.md) and [L2800](L2800-a-van-brings-back-a-deleted-piece.md) were fixed.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 600993 | A file deleted a piece whose number a rival change had freed. The check-in saved nothing, and said nothing | The refusal of such a deletion looked only at the side of the lineage that reads give | It also refuses if the lineage is in conflict |
| 601800 | A van reverted its join of a piece, after the office had reverted that piece's split. The van showed the piece again, and its crew built on it | The preview gave a parent back unless a rival had freed its key | Nor does it if a rival side lacks the change that made the parent |
| 601893 | The office chose a renumbering over a sale. The seller's later deletion of that lot then made no conflict | Merging read the buried renumbering only if two plain deletions met, and a resolution is none | Any two writes of the absence count |
| 602278 | By field, a ruling took one side out of a conflict, and a side that it kept got a third side's outline | It replaced each field that equalled the removed side's, in every side | A ruling replaces no field of a side that it keeps |
| 610304, in a later run | A crew deleted a lot and gave its number to another, while a rival joined the first. Choosing the renumbering set the second lot against that deletion | A parent that comes back is disputed if somebody had deleted it, whichever lot the key now stands for | A rival change that had seen the deletion ends that |

Two kinds are left, and later runs found each again:

- In 602643 a file deleted a lot whose change was reverted and picked again meanwhile. That is the known limit of a file whose record was saved again with the value that it showed.
- In 602865 a sale was reverted and picked again, while a crew that had seen the sale joined the lot. The office chose the join, which had replaced that very record, and Larch did not ask again. The judge counts the pick as a new edit.

**Test.** `test_stories_that_once_ended_wrong`, in `checks/tests/test_land_stories.py`. The first three also have tests in `crates/larchdb/tests/land`.
