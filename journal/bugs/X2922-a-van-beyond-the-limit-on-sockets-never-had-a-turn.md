# X2922. A van beyond a depot's limit on sockets never had a turn

**Found by** an independent test of links at their limits.

**How it showed.** A depot could take 20 links, and 36 vans called. While anybody saved once a second, the last van's work was never delivered. 0.4.0 does the same.

**Cause.** Only a link that carried 512 bytes or less in 5 s made way, and the news of one commit a second is more.

**Fix.** A member's link also makes way once it has kept others waiting for half a minute. No larger count of bytes would do, since a busy mainline fills any link.
A one-off sync would fail if it were cut, and other depots' members wait on a depot's link. So those still make way only when idle.

**Cost.** On a depot at that limit, a long download is cut every half minute, and resumes.

**Test.** `an_idle_link_makes_way_at_once_and_a_busy_member_after_its_turn`.
