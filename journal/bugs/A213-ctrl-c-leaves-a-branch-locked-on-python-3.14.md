# A213. Ctrl-C leaves a branch locked on Python 3.14

**Found by** the review of clients.

**Open.** It has no test yet.
