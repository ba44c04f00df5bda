# X2166. Followers that lagged together kept their devices

**Found by** an independent test of the system's limits.

**How it showed.** Three of four depots fell up to 21,000 commits behind. Two of them said only that they were as busy as the others, until 106 and 163 s.

**Cause.** A depot measured its lag against the middle one of the others, which lagged too. It also went by their published heads, which leave out the latest ticks.

**Fix.** Depots tell each other of their ticks. One that has work, and is 6 s behind the furthest, tells a share of its devices that it is overloaded. The share grows with the lag. See [the design](../a-crowd-under-stress.md#shedding).

**Cost.** About 20 bytes on each link between depots for each tick.

**Test.** `followers_that_lag_together_say_so`, and `followers_that_lag_together_shed_more_the_further_they_fall_behind`.
