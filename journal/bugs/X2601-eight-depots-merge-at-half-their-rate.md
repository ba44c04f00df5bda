# X2601. Eight depots seemed to merge at half their rate

**Found by** the run of 20,000 devices on eight depots, at 1,650 commits a second.

**How it showed.** They merged about 800 a second, with half of their cores idle. On other machines, 0.4.0's leader had merged 1,500.

**Cause.** Mostly the machines: on the same ones, the two builds merged 920 and 1,060. Besides, the leader paused after every tick, and its inbox had no room for the next tick while it merged one.

**Fix, in part.** A full tick waits for no lull, and the inbox holds four seconds of merging. On quiet machines the depots then merged 1,460 a second, against 0.4.0's 1,590. [Ten minutes of overload](../ten-minutes-of-overload.md) has the runs, and what is left.

**Tests.** `a_few_commits_wait_for_a_lull_and_a_full_tick_does_not` and `the_inbox_takes_four_seconds_of_ticks`. No test on one machine shows what is left.
