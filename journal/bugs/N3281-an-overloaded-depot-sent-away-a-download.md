# N3281. A van left a full link because its depot was overloaded

**Found by** the same night as [N3280](N3280-depots-that-started-in-a-rush-forked.md).

**How it showed.** At 65 s a depot said for nine seconds that it had too many members. 54 of its vans tried another depot, though their links were full. Eleven moved to a depot that lacked their next steps, and took over 430 s where the rest took 210.

**Cause.** One second in which such a depot sent little used up a van's whole patience. But overload is about answering devices, and sending stored steps costs a depot little.

**Fix.** A van with steps in hand judges an overloaded depot only by whether it sends them. It leaves afterwards, if the depot still says so.

**Test.** `a_van_finishes_its_download_at_an_overloaded_depot`.
