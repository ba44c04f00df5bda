# S116. An added row was dropped because it repeated a wrong guess

**Found by** the crew model, at seed 146004580.

**How it showed.** A crew reverts both writes of a record, and its van guesses that the first still stands. The crew adds that very record to an older export, and imports it.
The import called the row unchanged, and after a sync the key was absent.

**Cause.** A row with no stamp proves nothing against a stored record, so it is refused if it differs and passed over if it is equal. A guess counted as equal.

**Fix.** Such a row is refused like one that differs, and the same options save it.

**Cost.** While a key is provisional, a file with no stamps needs a sync first, or one of those options.

**Test.** `an_added_row_that_repeats_a_wrong_guess_is_not_dropped_in_silence`.
