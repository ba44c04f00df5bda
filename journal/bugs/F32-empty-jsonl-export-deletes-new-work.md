# F32. A JSON Lines export of an empty range, filled in, deletes other crews' new keys

**Found by** a tester.

**How it showed.** Imported with `--replace`, it deletes keys that were added since the export. So does an export all of whose
rows were replaced. `e7d3cb9` kept them.

**Cause.** No row is left to carry a stamp, so the file is the same bytes as a program's list of writes. The model's test of this
case, `an_export_of_nothing_is_remembered`, was given an export with rows when stamps came in.

**Open.** `checks/open_bugs/empty-jsonl-export-deletes-new-work.sh` is expected to fail.

**Why it is not fixed.** Only a row with no key could carry the stamp, and programs that read exports expect a key in every row.
