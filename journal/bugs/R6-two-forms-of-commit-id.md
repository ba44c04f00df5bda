# R6. A conflict's commits had whole ids in a list, and short ones in every other read

**Cause.** A conflict stores short ids, and only the list looked the rest up.

**Fix.** A key's state, diffs, watches, `show` and a key's history look them up too. Merging and cherry-picking still read the stored form, since replicas must store the same bytes.

**Test.** `every_read_of_a_conflict_gives_whole_commit_ids`.
