# N35: a van stayed behind for good, after a lost depot had written off its commit

Found by the simulator, in seed 11003472 at 3bbfe3c.

**How it showed.** A depot wrote off a van's commit in haste, gave the van that mainline, and was retired. The other depot merged the commit, but the van never took
its mainline, and no `status` named anything to write off.

**Cause.** Two waits met. A branch does not follow a mainline that would hide its own commit. And a stranded van tells depots what they lack by an empty commit on that
mainline, which it made only once its branch had followed.

**Fix.** The van then makes the empty commit beside its branch. That commit names another life, or the van would take it for proof that it is a copy.

**Why not follow.** The crew's confirmed work would be hidden until an operator acted, also in a split that ends by itself.

**Test.** `a_van_is_not_stranded_by_a_lost_depot_that_wrote_off_its_commit`, in `crates/larchdb/tests/backups/lost_depots_work_comes_back.rs`. The simulator's audit now
records such a commit, and requires it to be empty. The seed means something else by now, so it is no evidence. The same steps by hand name no commit to write off at 3bbfe3c.

**Cost.** One more empty commit in that case.
