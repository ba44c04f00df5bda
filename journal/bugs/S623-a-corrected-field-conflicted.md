# S623. A corrected field conflicted

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** In a large commit, a field that was changed and changed back conflicted with another crew's edit.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
