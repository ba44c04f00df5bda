# F212: A `supersede` that waited undid another save

**Found by.** The review of working copies.

**How it showed.** A child that kept its parent's key got the owner from before the save that it had waited for.

**Cause.** Rows were laid over a version that was read before the lock.

**Fix.** They are laid inside the transaction.

**Test.** `a_split_fills_in_its_fields_from_the_version_that_it_is_saved_on`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
