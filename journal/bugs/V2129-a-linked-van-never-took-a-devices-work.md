# V2129. A linked van never took a device's work after a split (also V2130)

**Found by** two independent tests. In one, the device had taken its mainline by bundle.

**How it showed.** The depots had met again, and the van was linked to one. The device's `sync` with the van still exited with 7.

**Cause.** The van asks only its own peers for the device's ledger, and only the other depot had it.

**Fix.** Depots that link [hand over their ledgers](../devices-ledgers.md), so the van's depot has it.

**Test.** `small-commits` carries bundles for the device that reaches only a van, and must then bring it to the one mainline.

**What is left.** A van with no depot in reach still cannot carry a commit whose ledger it lacks: `checks/open_bugs/a-van-with-no-depot-carries-no-work-of-a-newer-device.py`.
Depots already take such a commit, and a van could pass it on. But the device's word on what the commit had seen is not signed, and would have to travel with it. Without that word, a depot that has lost the ledger
counts the commit as having seen nothing, and every edit conflicts. That was not built.
