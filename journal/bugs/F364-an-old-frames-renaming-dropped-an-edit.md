# F364: An old frame's renaming dropped a checked-in edit

**Found by.** Reading the code for F363.

**How it showed.** A frame was read, and a lot's new owner was then checked in. The frame gave the lot another number, and the owner was gone with no conflict.

**Cause.** A row with the same outline counted as proof that its writer had seen the whole record.

**Fix.** It must also have every cell that was checked in since.

**Test.** `a_frame_renames_a_feature_only_with_its_edits`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
