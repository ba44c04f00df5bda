# R2202. A disputed split offers a reverted value

**Found by** `python -m checks.taking_back`, seed 100226.

**How it showed.** A crew corrected a lot and renumbered it in one commit, while the office reverted the wrong value and deleted the lot. The conflict offered the reverted value as the lot's record.

**Cause.** `dispute_deletion` took that side from the commit's old state, and not from the record that was renumbered.

**Fix.** Under rule 18, the side is the record as the commit's saves had left it before the move.

**Test.** `a_disputed_renumbering_offers_the_lot_as_its_crew_had_corrected_it` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
