# N2170. A van with a stalling link never turned to its neighbour

**Found by** an independent test of 0.4.0.

**How it showed.** Each link to the depot got through its greeting and went silent. The day's work was still only on the van after 130 s.

**Cause.** The deadline of 30 s began with each link, and a silent link is closed after 15 s.

**Fix.** A link to a depot takes over the wait of the one that failed before it. Only new requests for pieces, and commits that are newly taken, count as an upload's progress.

**Test.** `a_van_whose_links_to_depots_get_nowhere_turns_to_its_neighbour`.
