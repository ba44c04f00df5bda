# V1. A device waited for a depot that could not catch up

**Found by** the simulator with devices, in about one seed of 300.

**How it showed.** A lone depot was restored. A van showed it the ledger of the device's last mainline, but nobody had the ledger under
one of the device's commits. Since the depot knew the device's mainline, it said only that it was behind. So the device never saved
those edits again, and the depot waited for ever for the commit. A write-off would have taken the device's values from mainline.

**Fix.** A device with commits that cannot be placed may move to the depot's mainline, whether or not the depot knows the one that it leaves.
