# M2111. By field, a save of text in braces went back to an older value

**Found by** an independent test.

**How it showed.** A crew saved `{farm,pond}` over `{farm}`, and then `{wood}`. The van and mainline ended with `{farm}`. A cherry-pick also overwrote `{pond}` with no conflict.

**Cause.** Any value that began with `{` was compared by its meaning as JSON, and that reader takes a word with no digit for 0. So the save looked like a return to the earlier value.

**Fix.** Only a value that parses as a JSON object is compared by value. The mistake was only where a save is made, so no rule of merging changes.

**Test.** `text_in_braces_that_is_no_json_is_compared_by_its_bytes`.
