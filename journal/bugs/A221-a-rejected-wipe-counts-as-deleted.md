# A221. A rejected wipe counts as deleted

**Found by** the review of the status page.

**Open.** It has no test yet.
