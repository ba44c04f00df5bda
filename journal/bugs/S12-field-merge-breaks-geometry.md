# S12. One crew's coordinates got another's geometry type

**Found by** an earlier review.

**How it showed.** One crew made a Polygon a MultiPolygon while another moved a corner. The second crew's side had the first's `type`.

**Cause.** Every object was cut into fields, and nobody disputed `type`.

**Fix.** A write to any member of an object with `type` and either `coordinates` or `geometries` writes them all. It is part of [rule 1](../rule-1.md).

**Test.** In `no_merge_makes_a_record_that_nobody_meant.rs`: `a_geometry_is_never_cut`.

**Cost.** Edits to two members of such an object conflict.
