# C22. A depot's reply could leave out the second copy of its own work

**Found by** work on other fixes, by reading. A test then showed it.

**How it showed.** A lone depot had collected the mainline that a van was at. Its reply brought the van mainline, by stored steps or whole, and
all four commands exited with 0. The van held the depot's newer values but not their commits, so a restore of the depot before the next round
lost them. A bulk load that the van lacked never came, however many rounds were made.

**Cause.** Copies travelled as references into the two ends of a bundle's only leg. With several legs, or with the start gone, there were none, and
a reply with all of mainline was cut to a seed's 1,000 edits. What a van asked for later took another path, which left out bulk commits.

**Fix.** One path for replies. It carries all that the van has asked for, and all that it would ask for once it had the reply's mainline, judged from the
ledgers that it names. The header says which two mainlines the copies refer to. With no earlier one, both are the new mainline.

**Test.** `one_reply_brings_the_second_copy_of_a_depots_work_whatever_the_depot_has_dropped` and `a_van_asks_for_a_bulk_load_that_came_by_way_of_another_van`,
in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. Both failed before the fix. The simulator checks the same after every round.

**Cost.** With no earlier mainline, the reply also carries the values that the commits replaced, and the new values of those that are not bulk a second time.
A bundle that is no reply is as it was, since it cannot know its recipient and earlier releases must read it. `status` counts what it left out, and the next reply brings that.
