# R3110. Three histories of the crew model fail

**Found by** searches of 1,000 histories of files and 2,000 of reverts, after the model had been made stricter. They also fail on e8a3fdff.

| Search | Seed | What the model says |
|---|---|---|
| Files | 408 | A file's deletion agreed with other work at its second import, and is in no commit. A revert of that work would bring the record back |
| Reverts | 1888 | After a revert, a key is in conflict where only one value can stand |
| Reverts | 1781 | After a revert, a van refuses a save of a provisional key until it has synced, and the model expected it to be taken |

**Open.** None is traced, and none has a test of its own.
