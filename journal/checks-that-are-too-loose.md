# Checks that are too loose

Independent readings of the changes to oracles found these. Each has yet to be tightened.

- The simulator checks that each cancellation was asked for, but not that none is missing. It takes `undo`'s word for why it refuses. The review model checks both.
- The review model takes from the commit whether a save was a put-back, if a revert, a conflict or another's work lies beneath it. A restored depot's old disk always turns up in the end, so nothing is written off.
- The crew model takes three refusals at their word: that a merge can no longer be undone, that another crew's branch rests on work which is not here, and that a van with open saves has nothing left to revert.
- Among devices, the simulator's values never recur, and it has no undo or revert. The model of devices has all three. Both take a device's word that a reply is stale if it was dropping a range.
- The crew model lets a write that was shown any `site` drop another crew's unseen removal of it, if a doubted write made it again. It should require the same author; seed 180059949 is the case.
- Once a branch has a copy's merge, the crew model lets `undo` refuse even commits that were made afterwards.
- In a turmoil, a footing excuses the device's own replaced values until the next checkpoint. A footing that another depot made has seen nothing, and the record cannot tell which depot made one.
