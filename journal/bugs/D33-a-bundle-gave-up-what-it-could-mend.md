# D33. A bundle gave up saves that the van could have mended

**Found by** an audit.

**How it showed.** A segment with unsent saves lost its footer. `bundle create` named them all as lost, and later syncs brought nothing back.

**Cause.** Only a repair from a peer first tried to mend from within.

**Fix.** Every rescue first mends what it can of the unsent work: a lost footer, or one wrong byte.

**Tests.** `a_bundle_gives_up_nothing_for_a_lost_footer_or_a_wrong_byte` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.
`wherever_rot_strikes_every_key_that_it_costs_is_named` then met too few losses for its floor on split ranges. It now runs its spots with one wrong
byte and again with two, and that floor applies to the second run.

**Cost.** `bundle create` reads the unsent work once more.
