# S87. A branch compared whole records as text

**Found by** the crew model, once its crews spelt JSON in two ways. It was half of all that the model found.

**How it showed.** By field, a row that repeated a conflict's side in another spelling counted as a new write, so it outlasted a resolution that had not seen it.
A cherry-pick onto a respelt record opened a conflict. And going back to an earlier record in another spelling was an ordinary write, not a put-back. Each made a needless conflict, and none lost a value.

**Cause.** Rule 5 governs merging. A branch decides whether a save is a join or a put-back before that, and went by its bytes.

**Fix.** A branch that merges by field makes those decisions with the same `Sameness` as a merge. No rule of merging changed. A put-back shows the text that it went back to, and not the new spelling.

**Test.** `spellings_make_no_conflict.rs`. The model's crews used to remember the text of every earlier value, which hid most such put-backs. They now respell those too.
