# A2194. A depot's restart silenced the alert for a van that was never seen

**Found by** an independent reading of the code, and then a test with `promtool`.

**How it showed.** With two depots that lost their link for one scrape a day, neither `LarchVanNeverSeen` nor `LarchDepotCutOff` ever fired.

**Cause.** The first was suppressed the moment that a depot was out of touch, which restarted its three days. The second needs 30 minutes.

**Fix.** The alerts about absent vans are suppressed only while `LarchDepotCutOff` fires.

**Test.** `test_alerts_fire.py`.
