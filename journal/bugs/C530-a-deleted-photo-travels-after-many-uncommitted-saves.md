# C530. A deleted photo travels after many uncommitted saves

**Found by** the review of the fixes to custody.

**How it showed.** A crew with 20 uncommitted saves attached a photo and deleted it. The depot got the photo.

**Cause.** A branch commits before a deletion of an unsealed save, so that rejecting a wipe spares those saves. That commit named the photo.

**Fix.** Saves make one commit, which does not name a photo that they deleted.

**Tests.** `a_file_that_is_deleted_at_once_stays_on_the_van_after_any_number_of_saves`, `checks/tests/a-deleted-photo-travels-with-a-large-commit.sh`
