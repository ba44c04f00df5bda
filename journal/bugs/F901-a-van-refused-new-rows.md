# F901: A van refused rows whose keys had never existed

**How it showed.** After one deletion anywhere, a van that joined later refused every new row of a table. `--keep-newer` then saved none, and counted them as unchanged.

**Cause.** The ledger said how many keys a commit had deleted, but not which.

**Options.** These were reasoned about, and only the last was built.

- Save every row that is not known to be deleted. An old table would then bring back deleted records on a van.
- Save rows whose prefix no stored key has. That brings back a table that was deleted whole.
- List three-byte hashes of deleted keys, as notices of imports do. After a million deletions, 6% of new keys would match one.
- Give each commit that deletes keys a sketch of them: the first, the last and a Bloom filter. It never misses a key, and matches none outside its span.

**Fix.** The sketch travels in the commit's summary, which every van has. Rows that are left out are named, and are not counted as unchanged.

**Cost.** Sealing such a commit reads its differences once more. Its summary grows by two keys of up to 32 bytes, and 3 bytes for each deletion up to 320, all in hex.

**What stays.** Commits from before 0.4 have no sketch, and devices have no ledger. Both still lead to a refusal.

**Test.** `a_van_adds_a_record_unless_its_key_may_have_been_deleted`
