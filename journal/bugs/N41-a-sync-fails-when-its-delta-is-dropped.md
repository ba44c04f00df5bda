# N41. A `sync` fails when its depot drops the delta that it is downloading

**Open.** Found by the first version of N18's test, which failed so in 2 of 60 runs. It is in e7d3cb9 too.

**How it shows.** A depot whose disk is nearly full collects, and drops its deltas. A van's `sync` that was downloading one fails with "no connected peer has the rest of parcel".
Nothing is lost, and the van has to sync again.

**Cause,** by reading. `learn_from` (sync/fitting.rs) asks for another way when the van's own shelf has lost a delta, but not when every peer has.
A closed link may give the same error, and must not mark the step as failed. No fix was tried, for want of time to test one.

**Test.** `checks/open_bugs/sync-fails-when-a-full-depot-drops-its-delta.sh` is expected to fail.
