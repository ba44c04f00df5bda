# D3. A rescue gave up an edit that the depot could have mended

**Found by** an earlier review.

**How it showed.** A bit flipped in a piece that an edited large value shared with mainline. `sync` dropped the edit.

**Cause.** `sync` rescued before it repaired.

**Fix.** The first rescue may lose nothing. Then comes the repair from the peer, and only then a rescue that may. With no peer, as
in `bundle create`, the edit is set aside and comes back once the piece is mended.

**Tests.** `one_wrong_byte_anywhere_in_a_van_costs_nothing` and `whatever_a_ruined_node_costs_a_van_is_named` in
`crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`, whose day retouches a large value.

**Cost.** A `sync` that would lose something reads the whole replica first.
