# N44. A test's damage was sometimes only of the kind that mends itself

**Found by** CI, in which `damage_is_reported_and_mended_from_a_peer` failed once. It did so in 4 of 150 runs on a busy machine.

**How it showed.** `verify --repair-from` a peer that had none of the data was expected to exit with 8. It exited with 0 and said "all sound".

**Cause.** The test, and not Larch. Its damage was 23 single bits and one run of 3,000 bytes, at a fixed place in the largest segment. A repair corrects one wrong byte in a node
with no peer, so only the run needed one. The order in which a clone writes its nodes differs from run to run, and sometimes only dead nodes lay there.
With that run as the only damage, 2 of 160 clones verified as sound, and exported the same bytes as their depot.

**Fix.** At 12 of the 23 places, `damage_nodes` now flips a bit in each of two bytes. The earlier damage and every assertion are unchanged, so the tests that use it ask no less.

**Test.** The same one, in `crates/larchdb/tests/cli/night_runs_end_to_end.rs`.

**A wrong guess.** That the empty peer had learned the depot's address from the van and caught up. A repair tells its peer nothing.
