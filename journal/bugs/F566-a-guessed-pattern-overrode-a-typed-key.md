# F566: A guessed pattern overrode a typed key

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A new road that was typed as `roads/Elm/9` was saved as `roads/Ash/9`.

**Cause.** The checkout had only Ash's roads, and the guessed pattern came before `larch_key`.

**Fix.** No pattern is guessed if part of its text is in a field of every feature. A typed key with the same id counts, if the pattern cannot make it.

**Test.** `no_field_names_the_features_on_a_doubtful_guess`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
