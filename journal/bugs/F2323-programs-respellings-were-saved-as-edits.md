# F2323: Programs' respellings were saved as edits

**Found by** an independent test.

**How it showed.** A file geodatabase added noise to every coordinate. PostgreSQL moved times to its own zone (F2331). A table's empty cell filled an absent field after a second conversion (F2336).

**Cause.** The rules for respellings did not know these.

**Fix.** Each is a respelling now. A time counts only if it shows its seconds, since `10:30-12:00` may be a span.

**Test.** `what_programs_do_unasked_is_no_edit`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
