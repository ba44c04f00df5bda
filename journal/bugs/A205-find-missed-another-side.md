# A205. `find` missed a record whose other side matched

**Found by** the review of the manual.

**Cause.** Only the provisional value was tested.

**Fix.** Each conflict in the range is read, and found if any side matches. So a search now also takes time in proportion to those conflicts, index or not.

**Test.** `a_conflict_is_found_by_any_of_its_sides`
