# F207: An export of a box deleted what lay outside

**Found by.** The review of working copies.

**How it showed.** `--replace` with `--keep-mine` or `--overwrite` deleted every other record.

**Cause.** Nothing in a stamp said that its export was of a box.

**Fix.** The two bytes that tell exports apart are a digest of the view, for a box only, so earlier releases still read the stamp. A key that such an export is not known to have shown is spared.

**Test.** `no_option_lets_an_export_of_a_box_delete_outside_it`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** Exports that 0.3.0 made have no mark, and one in 65,536 of them is taken for a box.
