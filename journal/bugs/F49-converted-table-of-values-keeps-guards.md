# F49. A `key,value` CSV export that was converted to JSON Lines stored its apostrophes

**Found by** an audit.

**Cause.** F17's fix took guards off records, and not off rows of `key` and `value`.

**Fix.** Those rows go by their stamp's format too.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `whole_values_come_back_through_pandas_or_are_refused`.

**Cost.** None known.
