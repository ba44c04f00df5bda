# F214: A deletion after a killed check-in was lost

**Found by.** The review of working copies.

**How it showed.** A feature that an old frame had added was renamed, and was then there twice.

**Cause.** Missing keys were sought only among the current bases, and that one's was of an older generation.

**Fix.** Every key that a killed check-in saved is compared.

**Test.** `a_feature_that_an_old_frame_added_can_be_renamed_after_a_kill`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
