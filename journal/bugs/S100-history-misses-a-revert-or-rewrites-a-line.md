# S100. A key's history misses a revert, or rewrites an older line

**Fixed.** `a_keys_history_is_true` in the crew model's tests has both. The model found them in seeds 91033182 and 92008394.

**Two reverts of one write.** A revert's line gives what it does after all the writes that had not seen it, and it had no line if that was nothing.
Two concurrent reverts of one write each do nothing after the other, so the change was in no line. A revert now also has a line if it changes the key
after the writers with lower ids. That order is the same on every depot.

**A later doubt.** An older line's `merged` was settled with the doubts and lost commits that the depot knew now. So it could name a side that mainline did not have then.
It is now settled within the ledger that the depot had after that step, as a read by date is.
