# A212. Merging a wide record by field outgrew a van

**Found by** the review of guards. Two edits of a 22 MB record took 1,638 MiB.

**Cause.** Each field of each side takes some hundreds of bytes, edited or not.

**Fix.** Under rule 11, a write to or from a record of over 100,000 fields counts as if the fleet did not merge by field. Each write decides that by its own values, so depots agree whichever writes they replay. The cost is that two edits of such a record conflict.

**What remains.** The record is still cut if another of the writes merges by field: one from 0.3, which must merge as it did, or a rival's small record. Leaving it whole only then would make the result depend on how far back a depot replays.

**Test.** `a_record_of_over_100_000_fields_merges_whole`
