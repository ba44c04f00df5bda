# S88. A revert beside a resolution leaves a parcel with no record

**Open.** `checks/open_bugs/revert-beside-a-resolution-loses-a-parcel.sh` shows it.

**How it shows.** Two crews split one parcel differently, and the office chooses the first split. Before it hears of that, another replica reverts that split. The parent and all four children are then absent, with no conflict.

**Cause.** The resolution deletes the second split's children, and the revert withdraws the first's. The second split's deletion of the parent still stands. A revert that has heard of the resolution is refused.
