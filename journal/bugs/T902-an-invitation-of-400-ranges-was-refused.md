# T902. An invitation of 400 ranges was refused

**How it showed.** A square of 3 km can need 400 ranges of keys, and `invite` refused them.

**Cause.** The ranges are in the member's certificate, which goes with each commit, so their bounds could take only 8 KiB.

**Fix.** Beyond 8 KiB each bound leaves out the start that it shares with the one before, and they may take 16 KiB. A thousand neighbouring ranges then take about 8 KB.
Raising the limit alone would have put 40 KB in each such commit. This form is a new kind of restriction, which earlier releases refuse.

**Test.** `a_member_may_be_limited_to_as_many_ranges_as_a_device_can_hold`.
