# T89. Undo took back the edits that a device had saved again

**How it showed.** A device saved a commit's edits again on another depot's mainline. One `undo` then took back all of them, though they were many saves.

**Cause.** Undo was stopped in the same edit that saved them, and that cleared only the moves which were stored already.

**Fix.** That edit clears its own moves too.
