# S1. A save was confirmed after a sync of the wrong file

**Found by** an earlier review.

**How it showed.** A process had the replica open and was idle while the log rotated. Another appended a save. The idle one then
took any named lock, which settles the log. It synced the old log's file and marked the new log durable. The save was confirmed
unsynced, and a power cut lost it. Three `put` loops made 33 such syncs in 4,744 saves.

**Cause.** `lead` took the position from the shared words, and the file from this process's own tail. Only a process that has just
appended is sure to have the current log there. The power-cut tests missed it because their writers never idle.

**Fix.** `run_sync`, the one place that calls an appended position durable, reads that position and looks up its file, following the
log first if need be. It hands that file to the code that syncs. `Log::file` is gone, so only the holder of the append lock can
name a file by itself.

**Tests.** `crates/store/tests/store/idle_processes_sync_the_current_log.rs`. One test wakes an idle process in five ways after one to
three rotations. The other has four processes that idle, read, and pause between appending and waiting, and cuts the power after
every step.

**Cost.** A process that slept through a rotation opens the new log and reads its durable part, under the sync lock, once.
