# V2304. A partial diff named ranges that it had not compared

**Found by** an independent test.

**How it showed.** After a device gained a range, a diff from an older tag left that range out, and its note said that the device holds it.

**Cause.** The note gave the newer version's ranges. A diff compares only those of both.

**Fix.** The note names those of both, and HTTP marks the answer as partial if either version is.

**Test.** `a_diff_names_only_the_ranges_that_both_versions_hold`.
