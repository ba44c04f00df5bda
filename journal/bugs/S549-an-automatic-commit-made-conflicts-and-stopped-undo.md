# S549. An automatic commit made conflicts and stopped undo

**Found by** the review of the fixes, with a script on real processes. No release has this bug.

**How it showed.** Clearing and importing conflicted with another crew's edits to other fields. A merge beneath an import and a correction could not be undone.

**Cause.** The first fix of R201 silently committed before a save that replaced another.

**Fix.** That commit is gone, and saves make one commit.

**Test.** `a_correction_to_many_saves_commits_nothing`
