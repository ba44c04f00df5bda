# F33. An edit of a fresh JSON Lines export was refused, however often it was exported

**Found by** an audit.

**How it showed.** A dump was taken, and a key went from open to shut and back by plain saves. An edit to shut in a new export was
then refused as saved before. `e7d3cb9` saved it.

**Cause.** Equal contents give JSON Lines the same stamps, so the new export counts as the first, and the plain save looks like an
import of it. A refusal leaves no receipt, so the next export is the same again.

**Fix.** A dump has the stamps of the last one of the same data only if nothing has happened to that: no commit since has had other
values, and none tells of its import. Otherwise it gets stamps of its own. The older file is still refused.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`a_fresh_dump_is_not_taken_for_an_earlier_one_of_the_same_data`.

**Cost.** Two dumps of equal data differ in their stamps if the data changed in between, or a van got commits that it does not hold.

**What was weighed.** Counting from the newest of two equal exports would let the older file repeat an edit that was imported
elsewhere and changed back.
