# L3200: A file's change passed for one on record

**Found by** random stories of survey crews: seeds 711062, 800300, 801532, 810339, 815373, 840980 and 851894.

| How it showed | Cause | Fix |
|---|---|---|
| A file swapped two lots with no outlines, and joined one to a third. Resolving against another swap left a lot under no key | A cell of `larch_parents` was taken for one that a script had written back, since the other swap had the same parent and child. So half of the change had no lineage | A parent whose key another row has taken has changed its land, with or without outlines |
| A file deleted a lot and gave its number to a neighbour. The van had meanwhile renumbered both, and the deletion was gone | The file's records equalled the branch's at both keys, so its change was not recorded | It is recorded if its parents have been through other changes that the file had not seen |
| A file joined two lots, and drew a new one under the freed number. When the join lost, the new lot went unasked | The drawn row counted as an unedited piece | It is compared with the lot that had its number, and so becomes a conflict |
| An export's edit of a piece with no outline went to the parent, after the split had been reverted | The lineage was in conflict, and only the side that reads return was compared | A disputed lineage counts as changed |
| One file deleted a sold lot, and another split it. Keeping the deletion left the pieces | The split's absence agreed with the deletion, which was only one side | The lineage is put in question, as when the deletion is settled |
| A file joined a sold piece to a neighbour, while the piece's key was in conflict. Land was covered twice | The piece was matched with its maker by its whole value, and so passed for the parent | It is matched by its outline |
| A file gave a piece a number that its van's split had freed, while that lineage was in conflict. Choosing the piece dropped the split and its parent | The piece followed the side with the fewest changes, on which the number was not free | It follows a side that has moved the key's first lot |

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`.
