# C2084. A device was told that a depot had commits that it lacked

**Found by** an independent test.

**How it showed.** The only depot had history to come, and lacked two of a device's commits. The device's wait succeeded.

**Cause.** A device's wait went by the depot's ledger, with no receipt.

**Fix.** It now ends with a receipt, as a van's does. A depot that lacks any history is first offered the device's merged commits, and takes each whose ledger it can find. It makes no footing for one, since that commit has merged already. The wait goes on while the depot lacks any.

**Test.** `a_depot_with_history_to_come_gets_a_devices_commits_before_its_wait_ends`.
