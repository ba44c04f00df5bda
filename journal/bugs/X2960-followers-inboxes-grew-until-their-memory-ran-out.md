# X2960. Followers' inboxes grew until their memory ran out

**Found by** ten minutes of 1,650 commits a second, from 20,000 devices on eight depots. No run had lasted over 40 s before.

**How it showed.** The fleet could merge about 1,200 a second at first. After four minutes the followers fell behind, and merged ever more slowly. One had 234,000 commits in its inbox and took 20 GB. Two ran out of their 32 GB and were killed.

**Cause.** The limit on the inbox had three holes.

- A commit stopped counting after ten seconds, in case it was stuck. Under overload every commit waits that long, so the limit only set how fast the inbox grew.
- A depot that is not merging takes all that other depots send. That held for a moment after every merge, even with the next step at hand.
- Most of what the others offer to a depot that is far behind cannot merge there yet. This hole showed once the first was closed.

Each merge reviews the whole inbox, so a follower that had fallen behind could never catch up.

**Fix.** A commit counts for as long as it could merge, and a full inbox is counted again by asking just that. A depot counts as merging until it has to wait. One that is far behind counts its whole inbox while it merges.

[Ten minutes of overload](../ten-minutes-of-overload.md) has the runs. **It is not wholly fixed:** no depot was lost in the last run, but one took 17 GB.

**Tests.** `a_commit_that_only_awaits_its_turn_counts_for_as_long_as_the_depot_merges` and `a_depot_that_is_far_behind_counts_even_what_cannot_merge_yet`. They hold the rule, and only the large run shows the whole.
