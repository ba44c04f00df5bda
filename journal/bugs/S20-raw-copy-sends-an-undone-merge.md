# S20. A raw copy sent a merge that its original had undone

**Found by** an audit, by reading, along with S18.

**How it showed.** A van merged a local branch, and its directory was copied with `cp` or its disk was snapshotted. The crew undid the merge
before sending it. The copy was later put into use, and sent the merged commits as ordinary writes.

**Cause.** Undoing a merge leaves no trace. `backup` makes merges final, but the original cannot know of a raw copy.

**Fix.** A merge that can still be undone is doubted as unsealed saves are (`replica/unsent_merges.rs`). A copy takes its commits off the default
branch, and joins the values that they left. An image has to be told what it is. So undoing such a merge leads to an empty commit at the next
sync, a van that holds one asks each peer for a later commit of its life, and it gives the merged commits only once that is answered.

**Tests.** In `copies_drop_nothing_on_a_guess.rs`: `a_raw_copy_joins_a_merge_that_its_original_may_have_undone` and the two after it. The crew model
had forgiven any copy for sending such a merge. It no longer does, and so found that a `gc` on the copy dropped the record of the merge.

**Cost.** If the original never sent the merge, its keys are conflicts after the restore, and its commits stay on the local branch. An undone merge costs
an empty commit. The version before an unsent merge is kept until that is sent. An image that first writes a bundle, or meets a peer that knows
nothing of its original, still sends the merge: nothing that it has can tell it from the original.

**Wrong guesses.** Withdrawing the commits and joining their values, as for S14, makes a conflict even when the original did send them. So does joining the
old values. Holding the commits back until the branch seals made every merge wait for a depot's word, and broke N24's test.

**What the first fix missed,** as an audit found. A served image followed the first step of mainline before the proof came, which made its merge final. Its branch now waits,
as it does with saves. And between noticing and joining, the doubted commits were in no list of own work. So `status` said that all was in mainline, and a full copy said that
it had delivered. Both now count them. The tests are `a_served_image_does_not_follow_mainline_past_its_merge`, `a_copy_says_that_a_doubted_merge_is_only_here`, and
`and_a_merge_that_it_had_not_sent` in `transfers_fit_the_disk.rs`.

[Rule 4](../disk-images.md) has since replaced this fix.
