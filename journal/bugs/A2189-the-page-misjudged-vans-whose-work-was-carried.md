# A2189. The page misjudged vans whose work came by another way

**Found by** an independent test of the page, in Chromium.

**How it showed.** A van left the list of those not heard from when its work of the day before was accepted. Another was called 11 commits behind, though it had since taken mainline from the neighbour that carried its work.

**Cause.** Both went by the van's last call alone.

**Fix.** Both also go by when its newest commit reached the depot. Work from before the night is no news of the van, and work from after its last call means that its mainline is not known.

**Test.** `so_is_one_whose_earlier_work_came_by_bundle` and `a_call_to_another_depot_does_not_date_a_van_whose_later_work_was_carried`.

**Still open.** The night's totals add up each crew's edits, so a key that two crews delete counts twice. They come from the commits' summaries, which list no keys. Counting keys would take a comparison of the evening's mainline with the present one, for each look at the page.
`keys_that_two_crews_delete_count_once_in_the_total` is expected to fail.
