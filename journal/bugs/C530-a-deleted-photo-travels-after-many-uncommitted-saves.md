# C530. A deleted photo travels after many uncommitted saves

**Found by** the review of the fixes to custody.

**How it showed.** A crew with 20 uncommitted saves attached a photo and deleted it. The depot got the photo.

**Cause.** A branch commits before a deletion of an unsealed save, so that rejecting a wipe spares those saves. That commit named the photo.

**Fix.** Deleting only the file that the last save attached corrects that save, and commits nothing. With other saves in between the deletion may begin a wipe, so the photo is committed and sent. It can then be read and purged by that commit.

**Test.** `a_file_that_is_deleted_at_once_stays_on_the_van_after_any_number_of_saves`

**Still open.** `checks/open_bugs/a-deleted-photo-travels-with-a-large-commit.sh` shows the rest. No fix has been tried: that deletion looks just like part of a wipe, whose rejection must bring the photo back.
