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

The others were older. Each was shrunk to its fewest steps, and replayed with every key's sides and lineage printed after each step. So were the failures of further runs. They had no common cause:

| Cause | Seeds |
|---|---|
| [A file's change passed for one on record](L3200-a-files-change-passed-for-one-on-record.md) | 711062, 800300, 801532, 810339, 815373, 840980, 851894 |
| [A van's revert hid a conflict](L3201-a-vans-revert-hid-a-conflict-over-a-lot.md) | 711686, 713177 |
| [A revert missed a resolution](L3202-a-revert-missed-a-resolution-that-left-no-trace.md) | 712206, 802750 |
| [A revived split brought back reverted edits](L3203-a-revived-split-brought-back-reverted-edits.md) | 713514, 800039 |
| [A ruling took a record for another lot's](L3204-a-ruling-took-a-record-for-another-lots.md) | 714923, 802476, 850261, 860589, 861527, 905391, 8321051 |
| [A split outlived a deletion that was in conflict](L3205-a-split-outlived-a-deletion-that-was-in-conflict.md) | 802643, 811884 |
| [A van gave an absence to the wrong lot](L3207-a-van-gave-an-absence-to-the-wrong-lot.md) | 831262 and 831910, with `--vans-resolve` |
| A file's deletion equalled a side of a conflict, and made no write | 713871 |

In seed 714026 no side shows the deletion, since the new lot has replaced it. The first try only had `resolve` say that it drops the deletion, which satisfied the judge and mended nothing. Choosing against the new lot now puts the lineage in conflict, between the deletion and the change or its revert.

## Open

These were traced, and no fix was built.

| Seeds | Cause | What a fix needs |
|---|---|---|
| 713029, 862896 | A file deletes a lot and draws another under its number. That is saved as one edit. Without outlines, by field, it takes in other crews' edits of the first lot. With them, dropping the new lot also drops the deletion | A lineage for the new lot. But without outlines nothing tells it from a row that a script wrote again |
| 831592, with `--vans-resolve` | The same by `delete` and `put`, against a split. A van that drops the new lot cannot see the deletion | Refusing on a van, which would refuse ordinary conflicts too |
| 800680 | A file makes the very split that the branch has already. It makes no write, so it goes when the other is reverted | A commit that restates all the split's keys |
| 841248 | A file's deletion agrees with another crew's, which is then reverted. A sale that the file had not seen does not come back as a side | The agreeing write must replace only what the file showed |
| 810872, 863189 | Against a split, each side is the record as its author saved it. A check-in's record can carry a field that has since been reverted | Merging each lot's writes by themselves |
| 900065 | A crew reverts a renumbering that the office has also made by a pick. Its van cannot see that, and notes the change as reverted though the pick stands. A later choice leaves the lot under no key | A revert whose note a depot can correct |
| 904886 | A late file's note in a lineage keeps a reverted join as a side, which can then be chosen with the sale that it holds | A note that is no side of its own |

## The count

Of 7,000 fresh stories, seeds 900000 to 906999, eight ended wrong. Five are the file that replaces a value which was saved again. The others are 900065, 904886 and 905391, which was then fixed. About 6% of commands were refused or warned, and no story without rival work had a conflict.
Before these fixes, 15 of 5,000 others ended wrong.

On the code of 0.5.0, two of 4,000 further stories ended wrong, and neither is traced. In seed 3002028, a van joined lots whose renumbering had been reverted, and two choices left land under no key. In 3000318, a join that was kept against a file's deletion has another value than the judge expects.

## What the judge also counts

- A file that replaces a value which was saved again, as by a revert and a pick: seeds 801177, 803392, 861681 and 862082. That is a known issue of files.
- A revert that leaves a put-back and says so (810504), and a chosen change that stands with the join that it rests on (842026). The reference describes both.
- A choice against an edit, where the kept side has the same value in that field or spells it as overruled. The judge then wants the edit too: seeds 804376, 804930, 810403, 810457, 820523, 840545, 841396 and 851967.
- Two orders in which the story reverts different commits: seed 840698.

**Test.** `test_stories_that_once_ended_wrong`, and for the open ones [a script](../../checks/open_bugs/rare-stories-of-splits-lose-land.sh) that is expected to fail.
