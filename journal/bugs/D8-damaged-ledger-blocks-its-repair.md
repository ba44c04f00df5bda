# D8. A damaged ledger node blocked its own repair

**Found by** an earlier review.

**How it showed.** `verify --repair-from`, `sync` and `serve` all exited with 8 before they had opened a link.

**Cause.** Every link first built a view, and looked for signs of a copy. Both read the ledger.

**Fix.** Both go on without what they cannot read; whatever writes looks again. A repair greets the peer and then only asks for
nodes.

**Tests.** `a_serving_van_mends_whatever_its_depot_has` and the sweeps in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** A link for repair no longer passes on news or commits.
