# S602. Vans kept merging by field after that word was dismissed

**Found by** the review of the fixes to waits and handovers.

**Cause.** Since S302's fix a van keeps the word of a replaced key, and the depot's own choice had a lower edition

**Fix.** `members --dismiss` repeats the depot's choice with a higher one

**Test.** `a_van_stops_merging_by_field_once_that_word_is_dismissed`.
