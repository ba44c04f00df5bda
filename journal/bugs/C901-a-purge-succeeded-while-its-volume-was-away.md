# C901. A purge succeeded while its volume was away

**How it showed.** The attachments' mount point was empty. A purge exited with 0, and the file was there when the volume came back.

**Cause.** A missing file was taken for a removed one.

**First try.** The purge failed if the replica had had files and the folder had none of Larch's subfolders. That needed no marker.
But an attachment that arrived meanwhile was written to the mount point, which then passed for the volume. And a replica that only heard of a purge reported nothing.

**Fix.** The volume gets a marker before its first file, and no file is written to a folder without one. An earlier release's volume is recognised by a sample of its files, and then marked.
A purge is still recorded, so that one absent volume does not keep the bytes readable everywhere else. Its file is listed for removal until the volume is back, and `sync`, `bundle apply`, `status` and `/health` report the absence.

**Tests.** `a_purge_fails_while_its_volume_is_away`, and `crates/larchdb/tests/attachments/an_absent_volume_is_an_error.rs`.

**Limit.** A replica that has never had an attachment cannot tell a bare mount point from its volume.
