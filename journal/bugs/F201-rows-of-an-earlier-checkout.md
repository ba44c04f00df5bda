# F201: Rows of an earlier checkout undid other work

**Found by.** The review of working copies.

**How it showed.** A frame that was written into a fresh checkout put an old owner back, deleted a new lot and revived a deleted one.

**Cause.** A label of another checkout counted as none, and a row with none was laid over the newest base. Copies of one file also gave one label to different bases.

**Fix.** A row whose label is foreign or lost may not differ from what the file showed. With `--force` each difference joins a conflict. Each check-in numbers its bases after a random gap.

**Test.** `rows_of_unknown_age_are_refused_or_make_conflicts`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** A script that drops `larch_row` is now refused at its first check-in too.
