# A223. Review still lists rejected keys as deleted

**Found by** the review of the status page.

**Open.** It has no test yet.
