# T96. Pending work hides a side that was kept

**How it shows.** A crew keeps `A` of the sides `A` and `B`, and that merges. Another crew has written `C` over both, unsent. A branch with that write on the new mainline reads `C`, with no mark.
The depot then makes the conflict of `A` and `C`. A pending revert of the first `A` hides the kept one too, but that key is marked provisional.

**Cause.** A branch applies its pending commits by values, so it takes the kept `A` for the one that `C` replaced.

**Harm.** In 12 histories, a plain write over such a view never replaced the hidden side.

**Fix.** A van holds its own merged commits, so it can name some of mainline's writers after all. A branch now looks for those that a pending commit from elsewhere, or a reverted one, had not seen.
Where mainline still has such a write's value, the value is that write's, and only work that had seen it replaces it. This changes no merge, and costs nothing while the branch has only its own ordinary commits.

The first version left the test for a put-back going by values alone. So a save that resolved such a side away could be sealed as a put-back, and the side stayed. Seeds 173035783 and 173051019 found that.

A van cannot read another crew's resolution, nor its own once it has dropped the commit. But it can see that mainline has changed a conflict which its pending work settled, and still has a value that this dropped.
That may be a choice or a revert, so the key is marked provisional. [Where it must be a choice](S382-a-vans-branch-shows-two-splits-with-no-conflict.md), the side is shown.

The pending write may have been shown just `A`, and mainline has just `A`, so values cannot tell that anything has happened. A resolution therefore names its keys in the ledger, in the form of an import's notice, which 0.3 passes on and devices are told of.
A pending write that had not seen it is marked.

**Cost.** About 25 bytes in the ledger for each such commit, and 6 for each key up to 64. When its mainline moves, a van with older unmerged work reads the ledger's entries since that work, up to 65,536 of them.

**What is left.** A resolution by 0.3 has no notice. Nor has an ordinary save that happens to return a key to an older value, since its author cannot know that. Mainline would have to name the writer of every value, in a new format.
Marking wherever an unread commit might have written the key would mark nearly every pending key. So the turmoils' rule `pending_work_hides_no_kept_side` is expected to fail.

**Tests.** `an_edit_is_a_guess_if_the_value_that_it_replaced_has_been_disputed_and_kept`, the test after it, which is expected to fail, `a_resolution_is_in_conflict_once_another_has_kept_a_side_that_it_dropped`, and `crates/model/tests/a_branch_shows_a_kept_side.rs`. After every step of every history, the oracle now requires a branch to show its own replica's merged writes.
