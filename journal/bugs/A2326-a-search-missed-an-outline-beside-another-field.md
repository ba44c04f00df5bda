# A2326. A search missed an outline beside another field

**Found by** an independent test.

**How it showed.** `find` and `export --bbox` left out a record that had `shape` = `L-shaped`, or an empty `geom`, beside its `outline`.

**Cause.** The first field with one of the usual names was taken if it was any string.

**Fix.** The first that holds a geometry is taken.

**Cost.** An earlier release's index of places lacks such records, so it is built again, and searches scan until then.

**Test.** `every_form_of_a_yard_with_a_hole_lies_in_the_same_place`.
