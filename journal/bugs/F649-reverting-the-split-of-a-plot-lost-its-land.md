# F649: Reverting the split of a small plot lost its land

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A plot was cut from a farm, and a far corner of the farm was moved out. A revert of the split deleted the plot, and left the farm without it.

**Cause.** Outlines were compared by extent, centre and size, in which the later edit outweighed the plot.

**Fix.** They are compared by [the area that only one of them covers](../splits-and-joins.md#outlines).

**Test.** `a_small_plot_counts_for_more_than_a_far_corner`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
