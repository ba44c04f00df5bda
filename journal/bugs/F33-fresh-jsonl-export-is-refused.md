# F33. An edit of a fresh JSON Lines export was refused, however often it was exported

**Found by** a tester.

**How it showed.** A dump was taken, and a key went from open to shut and back by plain saves. An edit to shut in a new export was
then refused as saved before. `e7d3cb9` saved it.

**Cause.** Equal contents give JSON Lines the same stamps, so the new export counts as the first, and the plain save looks like an
import of it. A refusal leaves no receipt, so the next export is the same again.

**Open.** `checks/open_bugs/fresh-jsonl-export-is-refused.sh` is expected to fail.

**Why it is not fixed.** Counting from the newest of two equal exports would let the older file repeat an edit that was imported
elsewhere and changed back. New stamps for each dump would break programs that compare dumps. The refusal loses nothing, and
`--keep-mine` gets past it.
