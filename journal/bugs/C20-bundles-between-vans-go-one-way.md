# C20. Between vans, a round of bundles carries mainline only one way

**Found by** an audit.

**How it showed.** If the van with the newer mainline begins the round, the other never gets that mainline, and all four commands exit with 0. If the first
also has a bulk commit, every round exits with 11. Beginning from the other van works.

**Cause.** A van's first bundle carries no mainline, and nothing answers the reply, which shows that its maker is behind.

**Fix.** The first bundle cannot know its recipient, and most go to a depot, where a night of the whole fleet's work would be waste. So it offers
only the ways to its mainline that are tiny, and those for vans that have answered it in the last week. A recipient takes one that fits. If none does, its reply says
so, applying that exits with 11, and the next bundle offers that van a way of any size.

**Tried and dropped.** Ordinary legs in the first bundle: a replica of `e7d3cb9` refuses a bundle whose legs do not fit it, crew's work and all. The offers stand
where a depot's copies would, which that release skips.

**Test.** `one_round_brings_a_small_step_of_mainline_to_the_van_that_did_not_begin_it`, `a_van_that_a_round_leaves_behind_is_reported_and_gets_mainline_in_the_next`,
`all_of_mainline_goes_in_only_one_bundle_for_a_van_that_has_nothing_in_common` and `a_bulk_commit_reaches_a_van_that_is_behind`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. All failed before the fix. The simulator fails a round between vans that leaves one behind in silence.

**Cost.** A van's bundle grows by up to 32 KiB of deltas and 16 signed steps. For a week after a round with another van, it also carries the way from that van's mainline, even to a depot.
Two vans that have not met for a week, and are more than a tiny step apart, need a second round if the one that is ahead begins. One round could do it only if every bundle carried all of mainline.
A bulk commit for a van that is behind also takes a second round.
