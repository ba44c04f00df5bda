# F650: `verify` called the only lot a leftover

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** The split of a plot from a farm was reverted, and a corner of the farm was moved in. `verify` named the farm as a leftover.

**Cause.** As in [F649](F649-reverting-the-split-of-a-plot-lost-its-land.md).

**Fix.** The same.

**Test.** `a_small_plot_counts_for_more_than_a_far_corner`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
