# A39. A van that delivered in the morning was up to date all day

**Found by** work on A8, as a limit of that fix.

**How it showed.** While mainline stood still, the page called such a van up to date for 12 hours, and so into the evening.

**Cause.** A van's next day was counted from when its own work was taken, as if every delivery were an evening's.

**Fix.** The next day begins 18 hours after the fleet's night did, which is the night of `main@evening`. A call that delivers work over
12 hours old also lapses when that work is a day old, for a fleet that had no night before.

**Test.** `a_delivery_in_the_morning_does_not_stand_for_the_evenings`, in `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** None. If fresh work is the first to reach a depot in 18 hours, that begins a night at any hour. The depot knows no time zone,
and nothing else tells it from an evening. That case was left open.

**What failed.** Applying the second rule to later calls too made a van overdue that had called an hour or two before. An older test caught it.

**Since.** This fix caused [A45](A45-an-office-save-marks-every-van-absent.md), whose rule and tests replace it and close the open case.
