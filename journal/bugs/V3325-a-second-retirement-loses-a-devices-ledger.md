# V3325. A second retirement loses a device's ledger

**Found by** an independent test of recent fixes.

**How it showed.** Two depots merged apart, and a device read one's mainline through a van. While the device was away, that depot retired to the other, and the other to its own clone. The device's correction then conflicted with the value that it had replaced. No value was lost.

**Cause.** A depot [hands over the ledgers of its own mainlines](V2941-a-ledger-that-a-van-gave-went-with-a-retired-depot.md), and not those that it took from another. A clone does not copy them either.

**Open.** No fix has been tried. Each depot would have to keep a list of the ledgers that it took, and pass that on.

**Test.** [A script](../../checks/open_bugs/a-second-retirement-loses-a-devices-ledger.py) that is expected to fail.
