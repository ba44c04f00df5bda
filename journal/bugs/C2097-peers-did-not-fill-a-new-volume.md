# C2097. Peers did not fill a new volume

**Found by** an independent test.

**How it showed.** Both depots said that 20 photos were kept twice, and the new volume had none.

**Cause.** Tidying looked for files with no record, and never for records with no file.

**Fix.** It looks for both, so the missing files are counted as damaged and fetched.

**Test.** `a_linked_depot_fills_a_new_volume`.
