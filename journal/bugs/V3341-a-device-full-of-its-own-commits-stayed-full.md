# V3341. A device that its own commits had filled stayed full

**Found by** an independent test, with a script on real processes.

**How it showed.** A device filled a 32 MB disk with 110 commits of the same ten keys. They all merged, but every `sync` exited with 9, even after the runbook's steps, and the device took no more saves or news.

**Cause.** A device keeps its commits until a slice shows that they have merged, and they had taken that slice's room. Only a van borrowed the store's reserve for such a mainline.

**Fix.** A device borrows the reserve by the van's code, in a `sync` and under `serve`, if the slice has merged over 4 MiB of commits that its branch does not share.

**What failed.** Borrowing alone was not enough. A slice's delta starts from the old slice with each merged commit laid over it, and that writes every commit's values again: it filled the borrowed 7 MB for a slice that differed by 0.2 MB.
So this one slice comes by comparing trees with the crew's branch, which has those values already.

**Cost.** That slice takes more bytes on the link than a delta would. Other syncs are unchanged.

**Tests.** `crates/larchdb/tests/room/a_full_device_frees_itself.rs`.
