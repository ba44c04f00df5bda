# D10. A confirmed save reused a damaged piece

**Found by** an earlier review.

**How it showed.** Saving a damaged large value again exited with 0, and `get` still failed.

**Cause.** Pieces of the old value were reused unread.

**Fix.** Each is read first, and written afresh if that fails. The very same value would count as no change, so that save is
refused.

**Tests.** `a_value_that_is_saved_over_a_damaged_one_is_readable_or_refused` in
`crates/store/tests/store/damage_is_found_and_mended.rs`.

**Cost.** Writing over a large value, in a save or a merge, reads the pieces that it keeps.

**What failed.** Checking only the pieces is not enough: their old parent has the same hash, and would be reused with the damaged
piece under it.
