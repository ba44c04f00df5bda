# F28. A cell that said `Feature` spoilt its record

**Found by** an audit.

**How it showed.** A row whose `type` was `Feature` was exported blank there, and its next edit landed in new `properties`.

**Cause.** Any object with that type counted as a feature.

**Fix.** A feature also has `properties` or a `geometry` that is not text, which no row of a table has.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_cell_that_says_feature_makes_none`.

**Cost.** None.
