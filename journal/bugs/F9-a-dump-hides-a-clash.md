# F9. A later dump hid a clash

**Found by** an earlier review.

**How it showed.** After a backup dump, a file overwrote another crew's owner and brought back a deleted lot, with no conflict.

**Cause.** The dump fitted the file as well as its true export, and was newer.

**Fix.** The stamp names the record that the row was made from.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`: `an_edit_of_what_has_changed_since_is_a_conflict`.

**Cost.** That of the stamps, which [the design](../stamps-in-exported-rows.md) lists.
