# F65. The row numbers of geopandas replaced text ids

**Found by** an audit of clients.

**How it showed.** `to_json()` wrote `"id":"0"`, which was stored over `"parcel.7"`. The import exited with 0.

**Cause.** An id was passed over only if its type had changed, and geopandas numbers rows as text.

**Fix.** A text of digits in place of an exported feature's own id is refused.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_made_up_id_replaces_no_features_own`.

**Cost.** Such a file must be written with `drop_id=True`. An edit of an id to a text of digits needs `--exact`.
