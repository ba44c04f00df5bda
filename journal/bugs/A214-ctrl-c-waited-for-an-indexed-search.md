# A214. Ctrl-C waited for a search that an index had narrowed

**Found by** the review of clients.

**Cause.** Only a search with no index had a thread of its own.

**Fix.** Every search has one unless few keys are left to read.

**Test.** The review's script. It goes by the clock, so it is not in CI.
