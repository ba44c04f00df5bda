# A216. No alert fired for a van that never reached a new depot

**Found by** the review of bug reports.

**Cause.** `LarchVanAway` needs a time at which the van was seen.

**Fix.** `LarchVanNeverSeen` fires after three days with none.

**Test.** `test_an_alert_fires_only_for_its_trouble`
