# N2171. Devices left the only depot that could serve them

**Found by** an independent test of 0.4.0.

**How it showed.** A minute into a split, devices moved to a depot that lacked their mainline. Their saves then merged nowhere.

**Cause.** A trial compared counts of commits, and a depot that had no slice to give was no cause for complaint.

**Fix.** A depot that answers that it is behind loses a trial against one that gives a slice, and that answer is a complaint.

**Test.** `a_device_keeps_or_finds_the_only_depot_that_has_its_mainline`.
