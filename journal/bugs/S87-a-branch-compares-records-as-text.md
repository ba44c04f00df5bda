# S87. A branch compares whole records as text (open)

**Found by** the crew model, once its crews spelt JSON in two ways.

**How it shows.** By field, a row that repeats a conflict's side in another spelling counts as a new write, so it outlasts a resolution that had not seen it.
And going back to an earlier record in another spelling is an ordinary write, not a put-back. Each makes a needless conflict, and neither loses a value.

**Cause.** Rule 5 governs merging. A branch decides whether a save is a join or a put-back before that, by its bytes.

**Test.** `importing_another_spelling_of_a_side_adds_nothing`, in the crew model, is expected to fail.
