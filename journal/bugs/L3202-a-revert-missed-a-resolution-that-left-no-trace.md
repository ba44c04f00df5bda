# L3202: A revert missed a resolution that left no trace

**Found by** random stories of survey crews: seeds 712206 and 802750.

**How it showed.** The office resolved a conflict for a join, and then reverted the join. One of its parents was under no key.

**Cause.** A revert is refused after a resolution for the change, which it knew by a newly overruled change in the lineage. Two resolutions add none. One revives a reverted split that the join rests on. The other overrules a picked change that the join's lineage already listed as reverted.

**Fix.** Those resolutions raise the lineage's count of rulings, and the revert looks at that too.

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`.
