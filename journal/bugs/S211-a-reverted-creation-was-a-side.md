# S211. A reverted creation was a side after a write-off

**Found by** the review of known issues.

Its script passes with no fix of its own. Which change mended it has not been traced.
