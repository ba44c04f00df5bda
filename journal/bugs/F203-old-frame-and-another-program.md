# F203: An old frame undid another program's edits

**Found by.** The review of working copies.

**How it showed.** A frame's untouched rows took back an edit, an addition and a deletion that a GIS program had checked in.

**Cause.** A saved edit was written into the old base, whoever had made it.

**Fix.** A base keeps its earlier values, and whether each was edited in place. Such an edit stays. A return from any other is a conflict.

**Test.** `an_old_frame_leaves_what_another_program_checked_in`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** A frame that takes back its own checked-in edit makes a conflict. The file keeps one more value for each edit.
