# F563: Named parents were dropped as old

**Found by.** The review of the fixes to splits and joins. The random test of land found it too, at seeds 5001 and 5382.

**How it showed.** Two pieces were joined again, and no lineage recorded that. A rival split then doubled land.

**Cause.** A parent counted as dealt with if any change of it had made that child.

**Fix.** It does not if this check-in deletes or reshapes it.

**Test.** `pieces_that_are_joined_again_have_their_parents`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
