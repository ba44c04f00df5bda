# S50. By field, a raw copy dropped a merged edit that its branch showed already

**Found by** an audit of the fix of S47, in which it was a gap. e7d3cb9 passes.

**How it showed.** Two vans set one field alike, one on a local branch. That van merged the branch and was restored from a raw copy. The other changed the field again, with no conflict.

**Cause.** The copy asked whether the branch held the dropped commit's whole record, and another field differed.

**Fix.** The copy no longer goes by equal values. For each dropped write that [still stands](S51-copy-brings-back-a-reverted-value.md), it joins the side that carries it. By field that is the merged record.

**Tests.** `a_raw_copy_joins_a_merged_field_that_its_branch_showed_already`, in the model's `rare_meetings_end_right.rs`. The script that showed the bug failed before the fix and passes with it.

**Cost.** A joined record is whole, so the next edit of any field that has not seen the join makes a conflict.

[Rule 4](../disk-images.md) has since replaced this fix.
