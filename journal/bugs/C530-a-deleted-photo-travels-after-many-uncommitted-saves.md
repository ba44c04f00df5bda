# C530. A deleted photo travels after many uncommitted saves

**Found by** the review of the fixes to custody.

**How it showed.** A crew with 20 uncommitted saves attached a photo and deleted it. The depot got the photo.

**Cause.** A branch commits before a deletion of an unsealed save, so that rejecting a wipe spares those saves. That commit named the photo.

**Fix.** Saves make one commit. That commit now [carries its saves](../../docs/design/saves.md), so a deleted photo travels on purpose, and only `undo` keeps one on the van.

**Tests.** `a_file_that_is_undone_stays_on_the_van_and_one_that_is_deleted_is_kept`, `checks/tests/an-undone-photo-travels-with-a-large-commit.sh`
