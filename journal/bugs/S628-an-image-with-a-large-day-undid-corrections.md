# S628. A disk image with a large day undid its original's corrections

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** Only the commit of drafts was a twin, so the image's other writes merged with no conflict.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
