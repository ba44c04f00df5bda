# F710. An unedited row brings back a replaced side

**Found by** `turmoil-of-machines`, whose rule `no_stale_reads` broke in one run. Any turmoil can meet it, and the rule does not excuse it.

**How it shows.** Two exports are made while a key is in conflict. The first comes back with that row edited, which adds a side. The second comes back with only another row edited.
Meanwhile another crew resolves the conflict. The exported value stays as a side, under the importer's name. No value is lost. Larch 0.3.0 gets this history right.

**Cause.** Where pending work has changed a conflict, an imported row that repeats one of mainline's sides is committed as a join, by `replica/merging/restating.rs`.
That also takes a row which nobody has edited, if the conflict has changed since its export.

**Fix.** None has been tried. A row that is as it was exported should never be saved again.

**Test.** `checks/open_bugs/an-unedited-row-brings-back-a-replaced-side.py` is expected to fail.
