# F710. An unedited row brings back a replaced side

**Found by** `turmoil-of-machines`, whose rule `no_stale_reads` broke in one run. Any turmoil can meet it, and the rule does not excuse it.

**How it shows.** Two exports of one version are made while a key is in conflict. The first comes back with that row edited, which adds a side. The second comes back with only another row edited.
Meanwhile another crew resolves the conflict. The exported value stays as a side, under the importer's name. No value is lost. Larch 0.3.0 gets this history right.

**Cause.** Where pending work has changed a conflict, an imported row that repeats one of mainline's sides is committed as a join, by `replica/merging/restating.rs`.
Exports of one version share their receipts, so `Judge::merge` in `files/outcome.rs` takes the second file's row for the first one's, edited back. Exports of different versions are not affected.

**Fix.** Larch cannot tell the two apart, so the row is doubtful and the file is refused. `--keep-newer` leaves the row out, and `--keep-mine` saves it.

**Test.** `checks/tests/an-unedited-row-brings-back-a-replaced-side.py`
