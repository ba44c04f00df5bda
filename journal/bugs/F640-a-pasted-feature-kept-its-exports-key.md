# F640: A pasted feature kept its export's key

**Found by.** A review of the clients, with a script on real processes. It came with the fix of F566.

**How it showed.** A feature of an export of `proposed/` was pasted into a checkout with `--key 'parcel/{lot}'`. The check-in saved no new parcel.

**Cause.** A key in `larch_key` came before the pattern if it ended in the same id.

**Fix.** That guess is gone. A pattern that the user gave always makes the key, and a note says so. See also [F652](F652-a-guessed-pattern-still-overrode-a-typed-key.md).

**Test.** `a_typed_key_yields_to_a_given_pattern_and_is_refused_beside_a_guessed_one`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
