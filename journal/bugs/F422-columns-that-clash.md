# F422: A CSV export dropped an outline, or could not come back (F423)

**Found by.** The review of the clients.

**How it showed.** A property `geometry` hid the outline. A nameless field, or two names that differed by a space, made the import fail.

**Cause.** Two things were given one heading.

**Fix.** The outline then goes in the column `WKT`, and such a name gets quotes.

**Test.** `a_table_has_a_column_for_every_field_and_the_outline`, in `larchdb/tests/cli/files_keep_their_meaning.rs`.
