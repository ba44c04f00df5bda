# H2152. A new depot could not read the version at a commit

**Found by** an independent test.

**How it showed.** `get KEY COMMIT` said that the version was no longer retained, though the same mainline could be read by its date.

**Cause.** Only a date had the depot make a mainline again.

**Fix.** So does a commit. It brings its own ledger, so its mainline may even be one that only another depot had.

**Test.** `a_new_depot_answers_as_its_source`.
