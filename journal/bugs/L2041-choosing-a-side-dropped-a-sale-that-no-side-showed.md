# L2041: Choosing a side dropped a sale that no side showed

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** A piece of the losing split had been split again, with a new owner. That went in silence.

**Cause.** A side lists only the changes of its own key.

**Fix.** `resolve` names each change that goes and that no side showed. Its records stay in the lineage.

**Test.** `resolving_names_the_later_changes_that_go`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
