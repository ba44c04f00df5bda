# S88. A revert beside a resolution leaves a parcel with no record

**How it shows.** Two crews split one parcel differently, and the office chooses the first split. Before it hears of that, another replica reverts that split. The parent and all four children are then absent, with no conflict.

**Cause.** The resolution deletes the second split's children, and the revert withdraws the first's. The second split's deletion of the parent still stands. A revert that has heard of the resolution is refused.

**Fix.** A withdrawal conflicts with nothing, so an ordinary commit now follows it and writes the lineage of each parent and child. That conflicts with the resolution.
The test is `a_revert_conflicts_with_what_it_had_not_heard_of`, and the random test now reverts on branches that are a day behind.
