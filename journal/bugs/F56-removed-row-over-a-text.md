# F56. Removing an added row was passed over once its key held no record

**Found by** the crew model, seed 41000246.

**How it showed.** A row was added to a table and imported, and later removed. By then the key held a plain text. The import with `--replace` saved the rest, and only noted that the file had no place for the key.

**Cause.** A table spares values that are no records, unless its export showed a record there. A row that it had brought itself did not count.

**Fix.** A receipt for the key counts as the export's showing it does, so the removal is refused by name.

**Tests.** In `testing/model/tests/a_file_is_known_again.rs`: `removing_an_added_row_is_not_passed_over_once_its_key_holds_a_text`.
It fails without the fix.

**Cost.** Such a file needs `--keep-newer` or `--keep-mine`.
