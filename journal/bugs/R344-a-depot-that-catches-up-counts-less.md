# R344. A depot that catches up can count less of a crew's day

**Found by** `larch-model --review`, seed 1000713. Seeds 200845, 2008629, 2015463 and 2019568 look the same, and were not traced as far.

**How it shows.** One depot holds a crew's third deletion of the day. A depot that had none of that day merges it when they meet.

**Cause,** from reading. The second depot nets all the commits that it has yet to merge as one step, though it then takes them in several. A key that the crew added and deleted that day counts only at the first.

**Fix.** Holds are [signed decisions](../decisions-are-signed-facts.md), so the second depot holds the commit whatever it counts.

**Test.** `a_depot_that_catches_up_counts_a_day_by_the_steps_that_it_takes`.
