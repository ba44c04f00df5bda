# S50. By field, a raw copy drops a merged edit that its branch showed already

**Open.** Found by a tester of the fix of S47, in which it is a gap. e7d3cb9 passes.

**How it shows.** Two vans set one field alike, one on a local branch. That van merges the branch and is restored from a raw copy. The other changes the field again, with no conflict.

**Cause.** `join_repeated_values` asks whether the branch holds the dropped commit's whole record, and another field differs.

**The fix left to try.** By field, join the record that the branch shows if the commit's edit changes nothing in it.

**Test.** `checks/open_bugs/copy-drops-a-repeated-field.sh` is expected to fail.
