# R622. A held commit's drafts merged

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A corrected typo and a deleted scratch key showed in mainline while a slip was held, and after its rejection.

**Cause.** That of [S621](S621-drafts-became-a-commit.md).

**Fix.** Saves make one commit again.

**Test.** `saves_make_one_commit_and_no_draft_reaches_mainline`.
