# S90. A device kept its commits from a restored depot

**Found by** restoring a lone depot from a backup, and syncing a device before any van.

**How it showed.** The device saved its edits again, and never gave back the commit that the depot had lost. Every van that had followed that commit then waited for ever,
and mainline showed a corrected value and a deleted key again.

**Fix.** A device gives its original commits to a depot that seeks them, and withdraws the edits that it had saved again.
