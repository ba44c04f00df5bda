# A51. A watch said nothing when a provisional key was confirmed with the same value

**Fixed.** Found by an audit of the clients, by reading.

**How it showed.** A van reverted a merged commit, and its watch marked the key as provisional. A sync confirmed that very value, and the
watch had no line for it. A program that waited for the mark to go waited for ever. Nor was there a line for a key that became provisional with the value that it had.

**Cause.** A watch reported differences of contents and conflicts. Whether a key is a guess is in neither, nor in a stamp.

**Fix.** `Changed::updates`, which every interface now uses, adds the keys that are guesses in only one of the two versions, as updates from a state to itself.
The cursor of a version with guesses ends in `.guess`, and a watch that resumes from it works them out from the cursor's commits. A bare stamp cannot give them.

**What it costs.** Such a cursor expires once a collection has dropped its commits or its mainline, even if the same contents are still here. A move may have the same stamp at both ends.

**Tests.** `a_watch_says_when_a_guess_is_confirmed_or_corrected` and the next in `a_guess_is_never_taken_for_a_fact.rs`, and `test_a_watch_says_when_a_guess_is_confirmed` in Python.
