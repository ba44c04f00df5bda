# N48. A fleet that had settled did not go quiet

**Found by** the simulator: `--replay 14101699`, one of 3,000 fresh seeds.

**How it showed.** Every replica had the right mainline, and the fleet still exchanged 417 kB in under three minutes.

**Cause.** A van had begun to fetch a neighbour's commit of 4 MB on a link of 20 kB/s, to carry it to a depot. It went on after the commit had reached mainline by another way.

**Fix.** At each new mainline a van asks the gate whether it still has a use for each commit that it is fetching, and gives up those that have merged. It goes on if a depot seeks the commit, or if it is to keep a second copy.

**Test.** `crates/larchdb/tests/backups/a_van_stops_carrying_what_has_merged.rs`.
