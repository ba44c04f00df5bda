# N43. A commit that a depot has no room for holds up its crew, even after `undo`

**Open.** Found by a tester of the fixes. Nothing is lost, and the work merges once the depot has room.

**Cause.** `undo` adds a commit that puts the keys back. The large one stays, and all later work is built on it. No fix was tried.

**Test.** `checks/open_bugs/undone-oversize-commit-holds-up-its-crew.sh` is expected to fail.
