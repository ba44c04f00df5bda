# S39. `import --replace` did not delete a key that was only guessed to be absent

**Found by** work on S2's fix, by reading.

**How it showed.** Two crews added a key, and one reverted its commit, so its van showed no key. It then replaced the range with a file that lacked the key. After the sync
the key was there, with no conflict. `Branch::replace` recorded that deletion.

**Cause.** The import made deletions only of the keys that the branch showed. A table's row that repeated a guess under `--overwrite` was dropped too.

**Fix.** A file that stands for its whole range, which is a plain list or any file under `--overwrite`, restates each provisional key in it. An edited export still
deletes only what it showed.

**Test.** `a_file_that_replaces_all_deletes_a_key_that_is_guessed_to_be_absent`, in `a_guess_is_never_taken_for_a_fact.rs`.

**Cost.** A commit of joins at the import.
