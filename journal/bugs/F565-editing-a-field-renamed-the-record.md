# F565: Editing a field renamed the record

**Found by.** The review of the fixes to splits and joins.

**How it showed.** One house was checked out. Changing its floors from 2 to 12 moved `house/2` to `house/12`.

**Cause.** The field that names features was guessed from as few as one.

**Fix.** With fewer than four, the field must also end the keys of most features beside them.

**Test.** `no_field_names_the_features_on_a_doubtful_guess`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
