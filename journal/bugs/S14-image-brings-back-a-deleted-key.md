# S14. A rolled-back snapshot brought back a deleted key

**Found by** an earlier review.

**How it showed.** A van saved a key, its disk was snapshotted, and the crew deleted the key and synced. The restored image sent the key again, with no conflict.

**Cause.** An image learns what it is from a commit that its original made. Saves that cancelled out made none. And an image that committed first had sealed its old saves as ordinary writes by the time it learnt.

**Fix.** Saves that cancel out make an empty commit when the default branch sends or moves. An image that finds the original's commit of the same saves, by its height and the time of its first save, joins its own commit's values and then withdraws that commit.

**Test.** In `copies_drop_nothing_on_a_guess.rs`: `an_image_is_exposed_though_the_originals_saves_cancelled_out_or_it_commits_first`.

**Cost.** An empty commit at a sync. If an image commits first, its values can stand unmarked on mainline until its next commits arrive, and all of that commit's keys can become conflicts.

**Not taken.** Comparing the files' inodes would pass the script, which copies them, and miss a real snapshot.

[Rule 4](../disk-images.md) has since replaced this fix.
