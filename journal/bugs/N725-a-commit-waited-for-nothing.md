# N725. Two depots never merged a commit that a third had merged

**Found by** the simulator, in seed 641003690 on a build just before 8d83d85e.

**How it showed.** A van's commit waited at two depots, with nothing that it needed and no failure. One of them was linked to the third. The history has a van that alters messages.

**Cause.** The seed no longer replays, so this is from reading, and the test shows the same state. A device's commit may travel without its ledger, and the sender says so with a length of zero.
No signature covers that length, so an altered message strips the ledger from any van's commit. A depot that had never had that mainline stored the commit, and waited for a footing that nobody was going to send.
Nothing asked for the ledger, and the third depot's offer was ignored because the commit was already here. After ten minutes, which is longer than the simulator waits, the depot would have merged it as having seen nothing, with needless conflicts.

**Fix.** The depot asks the others for the ledger, by link or bundle, as it does for one that a device names. It stores the commit again once the ledger is here. `status` names the mainline meanwhile.
Refusing such a commit was the other choice, but a lost device's commit may have no other copy.

**Test.** `a_commit_without_its_ledger_gets_it`, in `crates/larchdb/src/tests`.
