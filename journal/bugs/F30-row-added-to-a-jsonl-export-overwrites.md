# F30. A row that was added to a JSON Lines export overwrote another crew's new key

**Found by** a tester.

**How it showed.** A clerk added a row with no stamp to an export, and another crew added the same key meanwhile. The import
replaced the crew's value, with no note. `e7d3cb9` made a conflict.

**Cause.** `Judge::base` took every unstamped JSON Lines row for a plain write, even where the file's other stamps prove that it
is an export.

**Open.** `checks/open_bugs/row-added-to-a-jsonl-export-overwrites.sh` is expected to fail.
