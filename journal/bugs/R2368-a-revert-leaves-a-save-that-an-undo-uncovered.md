# R2368. A revert leaves a save that an undo uncovered

**Found by** a second reading of the fixes, with a script on real processes. It is open, and 0.4.0 has it too.

**How it showed.** A crew saved a key twice, committed, and undid the second save. A revert of that commit left the first save's value.

**Cause.** The undo writes the earlier value again, in a later commit, and a later write stays.

**What would fix it.** `undo` could mark just that save, as `revert --saves` does. Merging alone cannot tell the undo from a crew that types the value again, and must keep that. No fix has been tried.

**Test.** `checks/open_bugs/a-revert-leaves-a-save-that-an-undo-uncovered.sh`, which is expected to fail.
