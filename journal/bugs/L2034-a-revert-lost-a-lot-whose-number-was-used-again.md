# L2034: A revert lost a lot whose number was used again

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** The pieces went, and the parent did not come back, since another split had its number.

**Cause.** A revert never asked whether a freed key was in use.

**Fix.** A child's lineage now shows that, and the revert is refused.

**Test.** `a_revert_is_refused_if_a_later_change_has_used_the_freed_number`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
