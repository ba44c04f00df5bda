# F26. A new table took the shape of the table before it

**Found by** an audit.

**How it showed.** Owners under `owners/{id}` became features in the lots' coordinate system, and lost a column `fid`.

**Cause.** Any neighbour that shared half of the columns gave its types.

**Fix.** A neighbour counts only if the key pattern could have made its key. A dropped `fid` is listed with the respellings.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_new_table_does_not_take_the_shape_of_another`.

**Cost.** None.
