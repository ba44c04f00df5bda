# N12: a sync or a clone failed for something that was no failure of its own

**Found by** an earlier review.

| How it showed | Cause | Fix |
|---|---|---|
| `sync` exited with 3 when the peer undid a merge that it had offered | Any commit that the peer would not give failed the sync | That is a failure only if the peer has said that it merged the commit |
| A depot's `clone --seed` exited with 3 when the seed was ahead of the source, and worked when run again | The clone dropped the seed's mainline only as it gave up | It drops it and carries on, over the same link |
| A sync with a serving van failed for a third van's cut download | Every failure of the node failed all who waited on it | Only failures of its own disk, of merging and of publishing do. A failed download fails the sync of the peer that offered it |

**Tests.** The first two in `src/tests/a_sync_ends_whatever_else_goes_on.rs`, and `a_depot_is_cloned_with_a_seed_that_is_ahead_of_its_source` in `tests/every_night_ends.rs`.

**Cost.** None.
