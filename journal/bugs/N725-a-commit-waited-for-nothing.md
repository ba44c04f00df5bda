# N725. Two depots never merged a commit that a third had merged

**Found by** the simulator, in seed 641003690 on a build just before 8d83d85e.

**How it showed.** A van's commit waited at two depots, with nothing that it needed and no failure. One of them was linked to the third. The history has a van that alters messages,
and the commit came by comparing trees.

**Cause.** Not fully traced. `Inbox::sort_holding` gives that state only to a commit that is stored without its ledger. We do not know why this one was, or why the third depot's ledger did not free it.

**Open,** with no test. No fix has been tried.
