# F573: A renumbered lot with a label kept its key

**Found by.** The review of the fixes to splits and joins.

**How it showed.** Two fields held the number, and one was changed. The record stayed under its old key, with no refusal.

**Cause.** The guard was content if any field still held the id.

**Fix.** It refuses a change to any field that held the id of every feature.

**Test.** `no_field_names_the_features_on_a_doubtful_guess`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
