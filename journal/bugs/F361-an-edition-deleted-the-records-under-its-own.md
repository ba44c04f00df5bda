# F361: A new edition of parcels deleted their visits

**Found by.** The review of the fix of F208.

**How it showed.** `--key 'parcel/{lot}' --replace --overwrite` deleted `parcel/1/visit/9`.

**Cause.** A field of the pattern could stand for any text, slashes too.

**Fix.** A key with more slashes than the pattern is of the table only if its record's fields make it. So the lot `12/3` can still be deleted.

**Test.** `a_new_edition_spares_the_records_under_its_own`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
