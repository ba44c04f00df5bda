# F333: A file that was sent again was told to double its new feature

**Found by.** The review of working copies.

**How it showed.** Somebody had edited the feature meanwhile, and the refusal advised another key.

**Cause.** The test for a taken key ignored the file's own receipts.

**Fix.** A repeat joins a conflict, as any other does.

**Test.** `a_file_that_is_sent_again_is_not_told_to_double_its_new_feature`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
