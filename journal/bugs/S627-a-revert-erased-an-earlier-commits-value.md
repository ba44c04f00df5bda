# S627. A revert erased an earlier commit's value

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A draft was taken for a put-back, which the revert of its commit left in force.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
