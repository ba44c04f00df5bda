# S594: An image on 0.2 brings back replaced values

**Found by.** The review of the latest fixes.

**How it shows.** A van of 0.2 saves, is imaged and syncs. The restored image syncs the same saves. Though nothing was undone, each key becomes a conflict, `get` returns the old value, and a deleted key is back. No side is lost.

**Open.** From reading the code, `keep_sides_against_old_images` never compares the two commits. It came with the fix of S209. A fix could skip a write that the other commit made too and has not withdrawn.

**Test.** [an-image-on-0.2-brings-back-replaced-values.sh](../../checks/open_bugs/an-image-on-0.2-brings-back-replaced-values.sh), which is expected to fail.
