# F641: A copied neighbour was taken for a piece

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A crew copied a slanting lot to draw its neighbour, and corrected a corner of the first. That was recorded as a split, and choosing a rival split deleted the neighbour.

**Cause.** A copy was a piece if its centre lay in the box around its original.

**Fix.** A tenth of the smaller outline must lie in the other. A line must have a corner on its original.

**Test.** `a_slanting_neighbour_is_no_piece`, in `geometry/src/ground.rs`.
