# F652: A guessed pattern still overrode a typed key

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** The checkout had only `roads/Ash-1` and its like. A new road that was typed as `roads/Elm-9` was saved as `roads/Ash-9`.

**Cause.** A typed key counted only if it agreed with the pattern's after the last `/`.

**Fix.** A typed key that a guessed pattern cannot make is refused, since it may also have been pasted. `--force` saves the feature under it.

**Test.** `a_typed_key_yields_to_a_given_pattern_and_is_refused_beside_a_guessed_one`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
