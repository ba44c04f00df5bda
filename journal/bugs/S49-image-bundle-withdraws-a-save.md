# S49. An image's bundle removed a confirmed save

**Found by** an audit of the fix of S41, in which it was a gap. e7d3cb9 has it too.

**How it showed.** A van committed `good`, put the old value back, was imaged, undid the put-back and synced. The image was restored and sent a bundle. `good` was gone for good.
A revert that was merged from a local branch did the same.

**Cause.** Both the depot's check and the image's own correction passed over put-backs and withdrawals, though those take a value away as a write does.

**Fix.** Both now go through every write that takes something away. The depot joins what it shows, and the put-back then brings the older value back beside it.
An image that committed before it learnt what it is joins the value that it took away. A merge that brings a revert of other work [can no longer be undone](S47-copy-drops-a-merged-value-that-it-showed-already.md).

**Tests.** `an_images_put_back_does_not_remove_the_save_that_its_original_kept`, in `copies_drop_nothing_on_a_guess.rs`, and the simulator's
`an_image_that_commits_a_put_back_joins_the_value_from_under_it`. The script that showed the bug failed before the fix and passes with it.

**Cost.** The key is a conflict even if the original made the same put-back, when the image commits before it syncs.

[Rule 4](../disk-images.md) has since replaced this fix.
