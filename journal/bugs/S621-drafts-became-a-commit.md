# S621. Reverting a commit installed its drafts

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A crew imported 150 wrong rows, mended them, deleted 151 others and committed. After a revert, all 150 were wrong.

**Cause.** The second fix of R201 gave replaced values a commit beneath the crew's own. Everything that reads commits then saw drafts: see also R622, S623, R624, S626, S627 and S628.

**Fix.** Saves make one commit again. The van keeps replaced values where only a rejection reads them.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
