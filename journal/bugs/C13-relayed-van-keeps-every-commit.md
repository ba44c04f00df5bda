# C13. A van that reached only vans kept every commit for ever

**Found by** an earlier review.

**How it showed.** 61 MB of nodes for 2 MB of data, after a collection with no retention.

**Cause.** Word that a mainline was safe was not signed, so a van believed it only from a linked depot.

**Fix.** A depot signs which mainline it shares with which other depot. Vans pass that on by link and bundle, and it lapses when either
key leaves the fleet. With one depot there is no such word, and `--change-days 0` gives up whatever is in mainline.

**Test.** `word_of_what_two_depots_have_reaches_a_van_through_vans_and_lapses_with_either_depot`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** 160 bytes on each link to a van, at most once in five minutes. A depot writes a record when another's mainline moves. A van
behind a depot of 0.2 hears no such word, and keeps its copies.
