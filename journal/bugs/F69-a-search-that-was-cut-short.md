# F69. After 100,000 commits, a second import undid a correction

**Found by** ageing a fleet's history.

**How it showed.** One van imported an edited export, and the office corrected the edit. A second van's import of the same file was refused 99,000 commits later.
After 101,000 it was saved, with no conflict.

**Cause.** An import searched the newest 100,000 commits and 64 mainlines, and took finding nothing for proof. With 20,000 devices that is some hours.

**Fix.** It searches the whole ledger, which every replica has, and every mainline that is kept. For the replica's own export it still reads only the later commits.
A step of mainline is now searched for a batch of keys at once, by its differences if those are fewer, so that many small steps cost little.
Where a van lacks the commits that a file with no stamps needs, it [refuses](../files-with-no-stamps.md#bringing-a-record-back).
Past a thousand waiting notices, the oldest were dropped too. Now only those are that a later one includes.

**Tests.** `word_of_an_import_is_found_under_any_number_of_commits` in `files/origins.rs`, and `a_van_adds_records_only_while_it_can_see_every_deletion`.

**Cost.** Importing another replica's export takes time in proportion to the ledger. An index of notices would end that.
