# S203. A save conflicted with the value that it was shown

**Found by** reading the code.

**How it showed.** A working crew saw a key change and change back. Its next save of that key became a conflict.

**Cause.** Only the first and last states were compared, so the save was committed on the older mainline.

**Fix.** The branch does not follow a step that changes a key back until it has sealed, which takes seconds. The same goes for a second large step.

**Test.** `crates/larchdb/tests/sync/a_working_crew_sees_its_colleagues.rs`.
