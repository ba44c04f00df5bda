# L3204: A ruling took a record for another lot's

**Found by** random stories of survey crews: seeds 714923, 802476, 850261, 860589, 861527, 905391 and 8321051. Land was covered twice or not at all, or a deletion was lost.

| Cause | Fix |
|---|---|
| A split was reverted while its lineage was in conflict, which leaves it off the record. A piece that was still a side then passed for the lot of the rival join | The depot reads the change from the commit that wrote the piece. That side cannot be kept |
| A split was reverted and picked again. A ruling looked up what its piece had been before a later revert, applied the first revert too, and wrote the parent | It looks only at the revert of the right change, and uses the lineage's own value if the piece's maker has been reverted |
| A piece that is deleted in its split's commit had just become a join that changes nothing. A ruling found no writer of the absence, and brought the piece back | That join counts as its writer |
| Two crews made the same change, and one was reverted. A ruling against the other gave the key what it had before the revert of a later change | It looks only at commits that made the change, and not at all whose lineage lists it |
| A file's deletion of a piece agreed with another crew's deletion of the parent, and had just become a write. Only the later of the two was asked for its lot, so the split stood | A join does not hide the deletions that it had seen |
| A file's change held the deletion of a piece, and fell with that piece's split. Nothing said that the deletion went | `resolve` names it, as it does any deletion of a losing piece. It is not a conflict |

**Test.** Those seeds but the last, in `test_stories_that_once_ended_wrong`.
