# F68. `--overwrite` refuses an untouched export as rounded

**Open.** Nothing is saved or lost.

**Found by** a tester of the fix for F64, which caused it.

**How it shows.** `42.3736111` is exported, and then refined to `42.37361112`. Putting the export back with `--overwrite` is refused, as if a program had rounded the number.

**Cause.** `Judge::overwrite` lays the row over the current value, so the doubts compare it with a value that the export never had.

**Why F64's fix stays.** Its bug stored wrong numbers with exit 0, and this is a refusal. The fix left to try is to judge the row against its base alone.

**Test.** `checks/open_bugs/overwrite-refuses-an-untouched-export.sh` is expected to fail.
