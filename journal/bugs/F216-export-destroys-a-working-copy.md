# F216: `export -o` destroyed a working copy

**Found by.** The review of the manual's recipes.

**How it showed.** The only copy of its edits was replaced with no word.

**Cause.** Only `checkout` looked at what it would replace.

**Fix.** Every command that writes a file, and Python's export, asks one guard before it starts and before it renames.

**Test.** `test_no_output_replaces_a_working_copy_or_inherits_a_journal`, in `checks/tests/test_working_copies.py`.
