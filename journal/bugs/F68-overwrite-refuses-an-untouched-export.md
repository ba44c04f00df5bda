# F68. `--overwrite` refused an untouched export as rounded

**Found by** an audit of the fix for F64, which caused it.

**How it showed.** `42.3736111` was exported, and then refined to `42.37361112`. Putting the export back with `--overwrite` was refused, as if a program had rounded the number.

**Cause.** The row was laid over the current value, so the doubts compared it with a value that the export never had.

**Fix.** A stamped row is judged against its exported record alone. `fit/restore.rs` then puts the result over the current record, for just the columns that the file has.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `overwrite_puts_an_export_back_even_if_it_looks_like_a_respelling_of_later_work`.
