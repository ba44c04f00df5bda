# F578. A 0.3 device resolved a withheld join

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A limited device chose the side that it could not read. The parent came back beside the joined parcel.

**Cause.** Larch 0.3 reads the placeholder as an empty lineage.

**Fix.** The placeholder names a made-up related key outside the member's ranges, so 0.3 refuses to resolve it. That release still describes the side wrongly, and its `supersede` can still overwrite a settled placeholder.

**Test.** `lineage_and_messages_tell_nothing_of_other_ranges`.

**The rest** ended when a 0.3 device could no longer sync, since [links join one generation](../one-generation-on-a-link.md).
