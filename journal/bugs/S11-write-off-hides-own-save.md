# S11. A write-off hid a van's own unsent save

**Found by** an earlier review.

**How it showed.** A depot wrote off a commit that its van had yet to send. The van took that mainline, and its branch showed the value from before the save.

**Cause.** A branch's pending commits end at whatever its ledger lists, written off or not. An own commit behind that one was then on no branch, and looked like a twin's.

**Fix.** The default branch does not follow a mainline that has written off an unsent commit of its own. The commit is sent as usual, and the next mainline has it. A `merge` that would move the branch all the same is [refused](S52-merge-hides-a-written-off-save.md). An own commit behind a written-off one stays on the branch, as one more tip.

**Test.** In `a_branch_has_all_its_own_work.rs`: `a_van_shows_its_unsent_save_though_a_depot_has_written_it_off`.

**Cost.** Until the commit is delivered, the crew's branch lacks other crews' newer work. `main` has it.

**Not taken.** Showing a written-off commit as pending on the new mainline. Later saves would count as not having seen it, and conflict with it.
