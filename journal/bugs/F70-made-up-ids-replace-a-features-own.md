# F70. Ids that a program made up replaced the features' own

**Found by** sending an export through geopandas.

**How it showed.** A frame's index, such as `"(0, 0)"`, was stored over a feature's own `id`. The import exited with 0.

**Cause.** The fix of [F65](F65-row-numbers-replace-ids.md) looked for one spelling of a made-up id: a text of digits.

**Fix.** No spelling is trusted. Any other value for an exported feature's own id is refused, or passed over if it has another JSON type.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_made_up_id_replaces_no_features_own`.

**Cost.** A real change of such an id needs `--exact`, or an apostrophe in a table.
