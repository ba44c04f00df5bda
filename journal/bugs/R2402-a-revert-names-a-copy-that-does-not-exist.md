# R2402. A revert names a copy that does not exist

**Found by** an independent test.

**How it showed.** `revert --author` of two commits that create a key and then delete it says that another commit made the same edit. None did.

**Cause.** By reading: the note for [an edit that was saved twice](../a-decision-names-its-writes.md) counts keys whose shown value does not change, and an absent key that stays absent is one.

**Fix.** None yet. The values end right.

**Test.** `checks/open_bugs/a-revert-by-author-names-a-copy-that-does-not-exist.py`, which is expected to fail.
