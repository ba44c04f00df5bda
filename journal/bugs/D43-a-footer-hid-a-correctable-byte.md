# D43. A wrong byte in a footer made a bundle give up a node that it could have corrected

**Found by** work on another fix, with a stricter form of an existing test.

**How it showed.** One byte of a footer was wrong, and one byte of an unsent leaf. Either alone costs nothing. Together they made `bundle create` name that leaf's keys as lost.

**Cause.** A round of mending that makes a footer again does nothing else. The next round passed over every node that had been in the first.

**Fix.** Rounds go on until the same damage is left twice.

**Test.** `wherever_rot_strikes_every_key_that_it_costs_is_named` in `crates/larchdb/tests/damage/work_gets_home_from_a_bad_disk.rs` now lets single wrong bytes cost nothing. It failed without the fix.

**Cost.** A node that cannot be corrected is tried again in each round that mends another.
