# N303. A refused sync sent its commit again, so `undo` could not free it

**Found by** `undoing_a_save_that_the_depot_has_no_room_for_frees_the_rest_of_the_crews_work`, once, on busy cores.

**Cause.** By reading: a depot asks again after 250 ms. If the sync was still fetching mainline, it sent the commit and left without the answer. `undo` then had to assume that the depot might have it

**Fix.** Once refused, a one-off sync sends no commit a second time

**Test.** `a_refused_sync_that_is_slow_to_fetch_mainline_leaves_its_commit_free_to_undo`, in simulated time.
