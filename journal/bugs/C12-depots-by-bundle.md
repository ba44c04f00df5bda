# C12. Between depots, a round of bundles went one way, and could carry all of history

**Found by** an earlier review.

**How it showed.** After the four commands only one depot had the other's work and members. After 16 steps apart, a reply held every
commit.

**Cause.** The first bundle held only the inbox, since its maker knew nothing of the other depot. A reply looked for a common mainline
among only 16.

**Fix.** A depot remembers the last ledger that it had in common with each other depot, from links and from bundles, and its first
bundle carries all that it has merged since, with all its facts. Every bundle names ledgers at doubling distances, and a reply starts
from the longest that it has.

**Test.** `one_round_between_depots_goes_both_ways_and_carries_only_what_differs`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** A depot that has never met another, or not since the upgrade, puts all of its history in its first bundle. One that is dead
and not revoked makes those bundles grow.
