# A45. One save in the office made the next morning's page say that no van was heard from

**Found by** an audit of the clients. The fix of A39 caused it.

**How it showed.** The office saved a key at 08:00, and vans delivered at 20:00. From 02:00 all of them were *Not heard from tonight*.
The case that A39 left open was the opposite: a first delivery at 08:00 was *Up to date* at 19:00.

**Cause.** The page guessed when a night began, from the moves of mainline and the age of work.

**Fix.** A call at 08:00 seen at 19:00, and a call at 20:00 seen at 07:00, leave the same record. Only the time of day tells them apart.
So tonight begins at noon in the depot's time zone, for standings and counts alike, and the page says when it began. Both guesses are deleted.
A machine in UTC has not said where it is, and there tonight is the last 12 hours, as in e7d3cb9.

**Tests.** `only_the_time_of_day_says_whether_a_call_was_tonights`, in `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`,
fails without the fix. `crates/larchdb/src/sync/tonight.rs` tests the edges, and a change of the clocks.

**Cost.** On a depot in UTC, a morning's call counts for 12 hours: no rule can do better there. A depot whose zone is far from its crews'
turns over in their night. The library depends on `jiff` without the `http` feature too. Traffic is kept for 25 hours, and was for 12.

**What failed.** A8 and A39 each guessed, and each guess failed another routine. Noon in UTC would fall in the night of half the world.
