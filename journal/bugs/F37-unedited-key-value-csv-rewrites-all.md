# F37. An unedited `key,value` CSV export, imported with `--key key`, rewrote every value

**Found by** a tester.

**How it showed.** `orchard` became `{"value":"orchard"}`. `e7d3cb9` has it too.

**Cause.** With a key, each row was laid over the stored value as a record, though no export of records has just these columns.

**Open.** `checks/open_bugs/unedited-key-value-csv-rewrites-all.sh` is expected to fail.
