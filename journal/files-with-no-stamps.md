# One rule for files with no stamps

**The problem.** A program's rows with `--replace` and a clerk's filled-in export of an empty range can be the same bytes. Larch 0.2 tried to tell them apart: it compared the file
with every remembered export, and kept a note of each program's last run. The fix of F32 began this, and F53, F54, F57, F58 and F59 all came of it. Whether a
feed was saved depended on who had once dumped the data, and on which commits the van still held.

| Option | Result |
|---|---|
| Go on guessing | Five bugs so far, and feeds on vans were refused anyway |
| Rows with no stamps always write | A clerk's file deletes a crew's newer key with no conflict, which is F32 |
| Every file with no stamps needs `--overwrite` | Breaks every program that saves a list of edits, though such a list names each key that it means |
| **Rows with no `--replace` are writes, and all else needs `--overwrite`** | Chosen. A program that replaces a range adds one option |

The notes of last runs, the search for lookalike exports and the exports from before stamps are gone, and a collection removes their records.
So is the exception by which a table with no stamps added a side to a conflict: reads give one of the sides, so that could change a record.

## Bringing a record back

To refuse that, a replica must know that the key was deleted. Writing the rule's test showed three ways in which 0.2 did not:

- **The branch was empty again.** It took the quick path of a first import, which looks nothing up.
- **The record was added and deleted between two commits,** or was put back. No commit shows a deletion then, so the undo log is searched too. An import that was undone
  has left that log, and can be made again.
- **A van lacks the commit.** It took "not found" for "never deleted", which is the fault of [F69](bugs/F69-a-search-that-was-cut-short.md).

For the last, the ledger says how many keys each commit deleted. If the van holds all those commits, or sees as many keys go between the mainlines that it keeps,
then an absent key is new. If not, it refuses. The cost is real: in a fleet that has ever deleted a key, most vans need `--overwrite` to add rows from a file with no stamps.
Rows that are added to an export need nothing. A list of deleted keys on every van would end this, but grows for ever, and needs a new format.
