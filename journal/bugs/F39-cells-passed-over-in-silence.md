# F39. Some differing cells of a feature are passed over with no word

**Found by** a tester.

**How it showed.** An edited `bbox`, an emptied `crs` cell, and a `crs`, `id` or foreign member that is removed from one feature
give "0 changed" and no note. `e7d3cb9` has it too.

**Cause.** `lay_members` does not count `bbox` and `crs` as respelt, and never looks at members that the row lacks.

**Open.** `checks/open_bugs/cells-passed-over-in-silence.sh` is expected to fail.
