# S41. A disk image that writes a bundle first sent old work unmarked (fixed in part)

**Found by** the author of S14's fix, as a limit of it. An experiment confirmed it.

**How it showed.** A van saves a key, its disk is imaged, and the crew deletes the key and syncs. The image is put back and writes a bundle. The depot then had the key, with no
conflict. It became one with the van's next bundle after a reply, and never if the van was lost first. An unsent merge that the original had undone was never corrected.

**Cause.** The image has the same bytes that its original had, so it must write the bundle that the original would have. No change to the van can mend that.

**Fix.** The depot that applies the bundle checks (`bundle/images.rs`). A new commit is doubted if one that is there already sealed the same saves no later. So is a commit of
a local branch, if mainline has a commit of the maker's life that the maker does not list as its own. Before it takes such a commit, the depot joins the values that it shows for
the keys that would change. The image's commit has not seen those joins, so no mainline has its values unmarked. An image that finds that commit makes no correction of its own,
which would reopen what the office had settled.

**Tests.** In `copies_drop_nothing_on_a_guess.rs`: `a_depot_keeps_its_values_beside_the_old_saves_in_an_images_bundle` and the three after it. The simulator has
`a_depot_doubts_the_old_saves_that_an_image_sends_in_a_bundle`. The first script failed before the fix and passes with it. The Rust tests were not run without it.

**Cost.** Saves and merges that the crew made after the restore become conflicts too, if they share that commit or bundle. The kept side is a write of the depot's,
so it stays as a side if the value's first author replaces it unawares, and a revert of its first commit leaves it.
A bundle with a merge has 36 bytes for each of its maker's unmerged commits. Earlier builds skip that list.

**What the first fix got wrong,** as testers found. It joined every value that differed, also one that was a side against the image anyway. That value then outlived its own revert.
Joining only where the values do not clash was tried and undone:
a merge goes by what a commit had seen, so the image then replaced a reverted key, a side or a field in silence. The tests of that are
`an_images_bundle_does_not_replace_a_value_that_a_revert_has_brought_back` and the two after it. The first fix also passed over old saves on a local branch, and
`and_its_values_beside_an_images_old_saves_on_a_local_branch` failed until that was mended.

**A depot's own merge** could be undone in the moment before it was integrated, or if that failed, and an image of it asks nobody before it integrates. Such an undo is now refused.
The test is `a_depot_cannot_undo_a_merge_that_it_has_yet_to_integrate`, in `replica/undo/merges.rs`.

**The second fix** (`replica/kept_sides.rs`). A depot makes the same check on a commit that a carrier brings over a link, and whichever clock is ahead. If the commit that it already has was sealed later,
it also joins the values which that one replaced, since the image's may have come first. A barred commit is not checked. The test is `a_depot_doubts_an_images_saves_in_either_order_and_from_a_carrier`.
The cost is that both copies' commits become conflicts when the clocks and the order of arrival disagree.

A revert of the image's commit now withdraws the depot's joins too, where the replica holds them. A reverted value therefore no longer stands without a conflict.
The test is `a_revert_of_an_images_commit_takes_back_what_was_kept_beside_it`. The simulator's oracle does not know of that withdrawal.

**Still open,** with a test that is expected to fail for each of the first three.

- An undone merge that comes by a carrier, or first. Its commits are the very ones that the original had, and a merge that is made again sends the same ones. Only the bundle's list tells them apart.
- Two commits that first meet between depots. Checking those was not taken: a depot that catches up gets the image's commit before the joins and their resolution, and would reopen what the office had settled.
- A kept value stays a side after a revert of its own commit. Withdrawing the join then would lose, with no conflict, an equal or older write that the image had replaced.
- An image whose commit comes first and whose clock is behind looks just like an original. Doubting every pair both ways would turn the original's merged day into conflicts in the usual case.
  Nor are the old values joined where the key has changed since the image's commit.

**Not taken.** A rule of merging would cover every route, but every commit would have to name it, and older depots would then merge nothing. Refusing the bundle loses
the original's day if its bundle is the one that comes second. Having the depot withdraw the commit and join its values, as the image does, would put a thief's values under the
depot's name, out of reach of `revert`.

**Another order.** A tester found that an image's old save also stays, with no conflict, if its bundle comes first and its original then syncs over its own link. `keep_fetched` skips the check
when the peer is the author. No fix was tried. `checks/open_bugs/image-first-then-original-by-link.sh` is expected to fail.
