# C901. A purge succeeded while its volume was away

**How it showed.** The attachments' mount point was empty. A purge exited with 0, and the file was there when the volume came back.

**Cause.** A missing file was taken for a removed one.

**Fix.** The purge fails if the replica has had files and the folder has none of Larch's subfolders. Those are never removed, so older stores need no new marker.
The purge is still recorded, so that one absent volume does not keep the bytes readable everywhere else.

**Test.** `a_purge_fails_while_its_volume_is_away`

**Open.** An attachment that arrives while the volume is away is written to the mount point, which then passes for the volume.
A replica that only hears of a purge meanwhile reports nothing. In both cases the file stays until the volume is back and `serve` next starts.
