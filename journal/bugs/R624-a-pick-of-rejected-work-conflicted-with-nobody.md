# R624. A pick of rejected work conflicted with nobody

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A held member imported twice. A pick of the rejected commit put all its keys in conflict.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
