# R2028. A revert left the second copy of an edit, and did not say so

**Found by** an independent test, with a script on real processes.

**How it showed.** A device of 0.3 had saved an edit twice. `revert --key` exited with 0, and the key read as before.

**Cause.** Nothing links the two commits, so a revert takes only the one that it names.

**Fix.** A narrowed revert counts the keys that still show what it withdrew, and says to revert the other commit too. It does not guess that two equal edits are one.

**Test.** `a_revert_says_when_another_commit_has_the_same_edit` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
