# R3. A van of 0.2 is not told why its work waits

**Open,** until the van is upgraded. Its work is held and decided like any other.

**How it shows.** Its `sync` says that a commit cannot merge yet, gives three other possible causes, and points to `larch status` on the depot, which does name the hold.

**Cause.** That release has no message in which a depot could give its own words, short of refusing the link.

**Not built.** That release prints the text of a refused `Settle`. But its `sync` then ends before it takes second copies of the depot's commits, and no longer exits with 11. A message is not worth either.

**Meanwhile.** `held` and the page tell the operator that this crew must be told by other means.

**Test.** `checks/open_bugs/a-van-of-0.2-is-not-told-of-a-hold.sh`, with that release's program in `OLD_LARCH`.
