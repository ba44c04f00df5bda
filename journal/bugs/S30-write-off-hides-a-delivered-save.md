# S30. A write-off hides a van's own delivered save, with no tag

**Found by** a tester.

**How it showed.** A van's save had merged, and a restored depot wrote that commit off. The van got the new mainline from a neighbour, and its branch went
back to the old value until a depot merged the commit again. A value that the crew types in again meanwhile ends in a conflict. Nothing is lost for good.

**Cause.** `install` puts a written-off commit that is held back in the inbox, and tags only if it is not held. The guard of S11 covers only unsent commits.

**Open.** `checks/open_bugs/write-off-hides-a-delivered-save.sh` shows it.
