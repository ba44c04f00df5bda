# N42. One commit that just fits takes most of a depot's room

**Open.** Found by the author of N18's second fix, by reading. A single value of 20 MiB leaves 30 MiB of a disk of 100.

**Cause.** A day's largest commit only has to fit, since junk cannot be told from a first import. No fix was tried.

**Test.** `checks/open_bugs/one-commit-takes-most-of-a-depots-room.sh` is expected to fail.
