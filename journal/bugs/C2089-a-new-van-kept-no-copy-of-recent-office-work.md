# C2089, C2090. A new van kept no copy of the office's recent work

**Found by** an independent test.

**How it showed.** The only depot was restored from before a load, or from before a commit that was made while a van filled in. Every van showed the values, and none could give the commit back.

**Cause.** A van awaited only the commits that came after its first whole mainline, so as not to take all of history.

**Fix.** A depot remembers how far its last backup goes, and tells a joining van. The van copies the depots' commits from there on, during its clone. One that fills in also copies those since its first slice.

**Test.** `a_new_van_keeps_the_depots_commits_that_its_last_backup_lacks` and `a_van_that_fills_in_keeps_the_depots_commits_since_its_clone`.
