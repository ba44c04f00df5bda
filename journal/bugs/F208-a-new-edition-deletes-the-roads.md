# F208: A new edition of parcels deleted the roads

**Found by.** The review of the manual's recipes.

**How it showed.** `--key 'parcel/{lot}' --replace --overwrite` with no prefix deleted every key under `road/`.

**Cause.** Only the format limited what a file could have had.

**Fix.** The pattern of its keys does too.

**Test.** `a_new_edition_deletes_only_keys_that_its_pattern_can_make`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
