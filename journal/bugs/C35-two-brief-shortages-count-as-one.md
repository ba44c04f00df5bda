# C35. Two brief shortages count as one long one

Work on C32's fix found it by reading, and an audit showed it on a serving van.

**How it showed.** Another program fills a van's disk for 15 seconds, and again two hours later. The van gives up a second copy. The depot still has the commit.

**Cause.** Only a collection clears the note of a shortage, and a server does not collect when the room returns.

**Fix.** Every save, and each look of `serve` at whether to collect, forgets the shortage if there is room. A van that does neither cannot see the room come and go,
so the time between two collections counts for at most 59 minutes, and two are never enough.

**Test.** `brief_shortages_with_a_save_and_no_collection_between_cost_no_copy` and `two_brief_shortages_cost_no_copy_though_nothing_saw_the_room_between`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. The first is the test that was expected to fail, with more shortages.

**Cost.** One more read of the catalog for a save. A van that really is short needs three collections in place of two. If all three meet a full disk, with no save
or server to see room between them, they still count as one shortage.
