# N216. A van on a fork fetches the ledger at every step

**Found by** the review of the night.

**Open.** It has no test yet.
