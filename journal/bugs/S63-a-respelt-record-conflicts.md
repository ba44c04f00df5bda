# S63. By field, a record that a program had respelt conflicted with any real edit

**Found by** editing Cambridge's parcels through Python's `json`.

**How it showed.** One crew changed an owner with a script, which also wrote `[-71.10,42.30]` as `[-71.1, 42.3]`. Another moved a vertex.
All 1,000 such records conflicted, and the value shown could lack the move.

**Cause.** Fields were compared as text.

**Fix.** [Rule 5](../comparing-json-by-value.md).

**Tests.** `src/tests/rule_5_compares_values.rs`, and those of `formats/src/json/meaning.rs`.
