# V2970. Depots in a line stall a device after a restore

**Found by** an independent test, and repeated with a script on real processes.

**How it showed.** Three depots were linked in a line, and all were restored from before a device's mainline. The device's `sync` exited with 11, and its work waited at the first depot. It merged once the first and third depots were linked.

**Cause.** A depot takes a mainline for lost only when each other depot has said that it lacks it (`LedgerSearch`, in `crates/core/src/replica/coverage/search.rs`). It asks only over direct links, so the third depot never answers.

**Open.** No fix has been tried. Depots would have to pass on each other's questions and answers. The manual already required a link between every pair, and the design now says why.

**Test.** [depots-in-a-line-stall-a-device-after-a-restore.py](../../checks/open_bugs/depots-in-a-line-stall-a-device-after-a-restore.py), which is expected to fail.
