# F249: An export wrote a guess with no mark

**Found by.** The review of the manual's recipes.

**How it showed.** After a revert on a van, the file showed a wrong value as a fact.

**Cause.** Only conflicts were marked.

**Fix.** A guess is marked too. A key that is guessed to be absent has no row, and is still only noted.

**Test.** `an_export_marks_a_guess`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
