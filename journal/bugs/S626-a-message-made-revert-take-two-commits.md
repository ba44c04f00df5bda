# S626. A message made `revert` take two commits

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A crew gave a commit the message of a commit of drafts. A revert of the next one took both.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
