# C11. A reply left out mainline after a written-off commit turned up

**Found by** an earlier review.

**How it showed.** The depot had merged the commit, and its replies held no mainline.

**Cause.** They compared counts of commits, which a commit that turns up does not change.

**Fix.** With equal counts and different ids, a reply brings mainline from any that the van has named. The van's ledger decides whether
it moves.

**Test.** `a_reply_brings_the_mainline_in_which_a_written_off_commit_has_turned_up`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** A van on a fork of the same length is sent a delta that it keeps on the side.
