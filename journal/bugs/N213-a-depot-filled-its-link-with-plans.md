# N213. A depot that was behind filled its link with plans

**Found by** the review of the night.

**Cause.** It asked for the whole plan again whenever the leader moved.

**Fix.** On a link that stays, a plan is used up first.

**Test.** `a_depot_that_is_behind_a_busy_leader_asks_for_few_plans`
