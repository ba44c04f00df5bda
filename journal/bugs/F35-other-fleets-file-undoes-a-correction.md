# F35. Importing another fleet's export again undid a later correction

**Found by** a tester.

**How it showed.** An edit in another fleet's export was imported, and corrected back. The same file then saved the edit again,
with no note. `e7d3cb9` has it too.

**Cause.** Receipts were kept, and history searched, only for exports of this fleet.

**Open.** `checks/open_bugs/other-fleets-file-undoes-a-correction.sh` is expected to fail.
