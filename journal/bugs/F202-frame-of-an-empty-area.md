# F202: A frame deleted a feature that it never had

**Found by.** The review of working copies.

**How it showed.** A frame of an empty checkout, or one without its first and last rows, deleted another crew's new feature.

**Cause.** The labels gave only the latest generation that the writer could have seen, and with no evidence that was the newest.

**Fix.** A rewritten layer deletes only what the earliest generation that its labels allow had. The rest is named.

**Test.** `a_frame_deletes_no_feature_that_it_never_had`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
