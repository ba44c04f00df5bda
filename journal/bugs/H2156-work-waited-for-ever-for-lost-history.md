# H2156. A crew's work waited for ever for lost history

**Found by** an independent test.

**How it showed.** The only older depot was lost just after a clone. A van's edit needed one of the old commits, and all that crew's later work waited behind it. No command helped.

**Cause.** `--write-off` took only commits that are absent or barred.

**Fix.** It also takes a commit that waits for history. The later work merges, and the commit stays in the inbox.

**What remains.** That one commit never merges unless the history comes, as [a script](../../checks/open_bugs/a-commit-that-needs-lost-history-never-merges.py) shows. Merging it without the old commit, as a conflict, was rejected: the lost depot may be restored, and would merge the same commits to another mainline.

**Test.** `writing_off_a_commit_that_waits_for_history_frees_the_work_after_it`.
