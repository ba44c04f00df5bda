# L3004: Rare stories of splits lose land

**Found by** 4,500 random stories of survey crews, of which twelve ended wrong. Three of those are the known limit of a file whose record was saved again. These are the rest.

| Seed | How it showed |
|---|---|
| 711062 | A file swapped and joined lots with no outlines, and was checked in after another swap. Three choices left a lot under no key |
| 711381 | A file's renumbering lost. The lot's old key kept the renumbering's absence as a side beside two sales, and choosing that deleted the lot |
| 711686 | A file deleted a lot that its van had split. The van reverted the split and split again, and the deletion was gone |
| 712206 | The office revived a reverted split for the sake of a join, and then reverted the join. The split's piece was under no key |
| 713029 | By field, a file deleted a lot with no outline and drew another under its number. Another crew's edit of the first went to the second |
| 713177 | A van reverted a join that had met two reverts, and then built on what it showed. Land was covered twice |
| 713514 | One commit deleted a lot and gave its number to a piece. It was reverted, and its split revived. The first lot's land was under no key, though its deletion had been reverted |
| 713871 | A file deleted a lot that a reverted deletion had put in conflict. The lot stayed |
| 714026 | A crew deleted a renumbered lot, drew another under its number, and reverted the renumbering. Dropping the new lot lost the deletion |

**Fix.** Seed 711381 came from the fix of [L2800](L2800-a-van-brings-back-a-deleted-piece.md). The ruling noted the fallen change's absence as the present lot's, so keeping it asked nothing. The note now names that change.

**Open.** The other eight are older, and not traced. A further 500 stories gave one more, seed 714923, which covers land twice.

**Test.** [A script](../../checks/open_bugs/rare-stories-of-splits-lose-land.sh) that is expected to fail, and `test_stories_that_once_ended_wrong` for the one that is fixed.
