# L3205: A split outlived a deletion that was in conflict

**Found by** random stories of survey crews: seeds 802643 and 811884.

**How it showed.** One crew sold a lot, and another deleted it. The office kept the deletion, or the deletion came in a late file and only joined the sale as a side. The seller, who had heard of neither, renumbered the lot or joined it to another. The lot lived on, with no conflict.

**Cause.** Both writes leave the key absent, so merging has a rule that sets a deletion against a change. It knew only deletions of a settled record.

**Fix.** It also counts a deletion that adds a side, and one that a resolution has kept. A resolution buries the writes that it had seen, so a depot reads those again when a change has freed the key too.

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`.
