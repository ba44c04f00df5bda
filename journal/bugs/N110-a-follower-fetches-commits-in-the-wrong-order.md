# N110. In a rush, a following depot fell a minute behind

**Found by** [the night of 20,000 devices](../the-whole-fleet.md). No answer was wrong.

**Cause.** A follower fetched commits in the order of their ids. A step has commits from all over that order, so it could replay none until it had nearly all. Its inbox grew meanwhile, and each change cost time for every commit in it.

**Fix.** It fetches them in the order of the other depot's steps. [A rush of commits](../a-rush-of-commits.md) has the figures.

**Test.** The tests of `sync/commits/wanted.rs` check the order, and `benches/rush.py` measures the lag.
