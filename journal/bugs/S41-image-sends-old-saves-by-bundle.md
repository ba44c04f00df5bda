# S41. A disk image brought back undone work, or lost a value

**Found by** work on S14's fix, as a limit of it. Audits found further orders and routes after each of two partial fixes.

**How it showed.** A van saves a key, its disk is imaged, and the crew deletes the key and syncs. The image is put back and sends its save. Depending on which commit came first,
and by which route, the depot had the key with no conflict. A merge that the original had undone came back in the same way.

**Cause.** The image has the same bytes that its original had, so it must send what the original would have. Release 0.2 checked commits as they arrived,
so the result depended on the order of arrival.

**Fix.** [Rule 4](../disk-images.md) makes the doubt a function of the set of commits.

**Tests.** The histories named S41 in `checks/forks`, in every order and by every route. In `copies_drop_nothing_on_a_guess.rs`: `a_depot_doubts_an_images_undone_merge_from_a_carrier`,
`an_images_bundle_is_doubted_though_it_goes_to_a_depot_that_lacks_the_originals_work` and `a_twins_value_goes_with_a_revert_of_its_commit`.
