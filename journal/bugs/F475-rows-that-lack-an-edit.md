# F475: A check-in guessed that rows were old, and dropped their edits (F476, F477, F480)

**Found by.** The review of the rule on proof in working copies, with QGIS and geopandas.

**How it showed.** A lot that was pasted back was wiped, and so was a frame's correction of an edit made in place. One pasted row made other deletions count for nothing. Rows with no labels passed for new in an emptied layer.

**Cause.** A row that lacked an edit made in place was taken never to have had it, and any old label dated the whole layer.

**Fix.** Such a row makes a conflict, whoever made the edit. A frame that lacks one checked-in edit is doubted on the others too. A copy under another key dates nothing, and an emptied layer needs labels as a replaced one does.

**Test.** `a_frame_that_lacks_edits_made_in_place_keeps_both_sides` and the three after it, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** An old frame that is written over a GIS program's checked-in edits makes a conflict on each.
