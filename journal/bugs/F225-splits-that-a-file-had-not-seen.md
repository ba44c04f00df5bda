# F225: A checked-in split took its rivals for seen (F228, F229)

**Found by.** The reviews of working copies and of the manual's recipes.

**How it showed.** After an edit of the parent, two cuts by another crew or a revert, both sets of pieces stood.

**Cause.** The check-in guessed from values which splits the crew had seen.

**Fix.** The file notes the ids of each base's splits and joins. A split conflicts if they differ now, or its parent is gone.

**Test.** The two tests of a checked-in split in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

**Cost.** A checkout makes one more lookup for each feature. A file from 0.3 has no such notes, and is judged by its outlines.
