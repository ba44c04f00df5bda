# F239: A GeoPackage import dropped columns, or never ended (F241)

**Found by.** The review of GeoPackages from real programs.

**How it showed.** Generated columns and those of a compound primary key were missing, with no note. A large table with such a key was read again and again.

**Cause.** `table_info` hides generated columns, and every column of the key was taken for the row's number.

**Fix.** Only a sole INTEGER key is the row's number. Any other table is read by its `rowid`, or refused if it has none.

**Test.** `generated_columns_and_those_of_a_primary_key_are_imported`, in `larchdb/tests/files/geopackages_keep_their_meaning.rs`.
