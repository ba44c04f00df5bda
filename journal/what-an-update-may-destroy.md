# What an update of a backup may destroy

Contents alone cannot tell a deleted branch from one that a rollback took. Tombstones could, but every way of deleting would have to remember them.
So a run gives its backup a mark, which the replica stores after the backup's moment. A replica that has the mark, and has recorded no loss since, lacks only what it let go.
Any other must have all of the backup's work. A depot must always have its merged commits and its attachments.

A backup of 0.3.0 has no mark. If a branch of it has since been deleted and its commits dropped, that backup is refused, and the next needs a new directory.
