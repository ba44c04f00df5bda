# L3204: A ruling took a record for another lot's

**Found by** random stories of survey crews: seeds 714923, 802476 and 850261. Two covered land twice, and one lost a deletion.

| Cause | Fix |
|---|---|
| A split was reverted while its lineage was in conflict, which leaves it off the record. A piece that was still a side then passed for the lot of the rival join | The depot reads the change from the commit that wrote the piece. That side cannot be kept |
| A split was reverted and picked again. A ruling looked up what its piece had been before a later revert, applied the first revert too, and wrote the parent | It looks only at the revert of the right change, and uses the lineage's own value if the piece's maker has been reverted |
| A piece that is deleted in its split's commit had just become a join that changes nothing. A ruling found no writer of the absence, and brought the piece back | That join counts as its writer |

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`.
