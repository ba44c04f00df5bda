# C35. Two brief shortages count as one long one

**Open.** The author of C32's fix found it by reading, and a tester showed it on a serving van.

**How it shows.** Another program fills a van's disk for 15 seconds, and again two hours later. The van gives up a second copy. The depot still has the commit.

**Cause.** Only a collection clears the note of a shortage, and a server does not collect when the room returns.

**The fix left to try.** Clear the note wherever the free room is read: in `collect_if_due`, and before a save.

**Test.** `two_brief_shortages_with_no_collection_between_cost_no_copy`, in `crates/larchdb/tests/the_last_copy_is_never_dropped.rs`, is expected to fail.
