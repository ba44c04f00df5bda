# Stamps in exported rows

## The problem

An import [guessed a file's export](stale-exports.md) from its name and from counts of like cells. Different histories give the
same bytes with opposite right answers: a second clerk's copy is the first clerk taking edits back, and eleven corrections are
an old export. So the proof has to travel in the file.

## The stamp

`larch_base` is a letter for the export's format (CSV has a second, for whole values) and 32 digits, with 8 more for a key in conflict. The digits are 16 consonants,
so that no program reads a number or a date, and no search for a word finds one.

| Part | Bits | What it is for |
|---|---|---|
| Fleet | 16 | Another fleet's export may add any key. In this fleet an absent key may have been deleted. |
| View | 32 | A digest of the contents' root and the range. Another replica works it out again for the versions that it keeps, and so learns what `--replace` may delete. |
| Turn | 16 | Two exports of one version are not copies of each other. JSON Lines keeps the last one until edits come back or the data changes in between, so that equal data gives equal dumps. |
| Key | 16 | A row that was copied to make a new one counts as having no stamp. One whose source is gone from the file is refused. |
| Record | 48 | It finds the base: the stored record, the remembered export's, or one in history. |
| Sides | 32 | `--resolve` settles only what was shown. |

Two fleets or two keys that share a digest cost a refusal.

## Receipts

A stamp cannot say whether its file has been imported. So each import keeps, for its export and branch, a digest of each cell
that it brought. The same value again is a repeat. Any other value is refused, unless it is a conflict on every reading.
Another replica has no receipt, and looks for the same edit in the commits that it holds.

## Notices

History cannot show an edit that was changed back within one commit, and a van holds few commits. But every replica has the ledger. So the commit
after an import carries a notice: the export, a digest of its receipts, and 24 bits for each of up to 64 keys. A branch that lacks those receipts
refuses an edit of those keys wherever the cell is as it was exported. The keys are there because two vans' dumps of equal data have one id.

A summary's layout is frozen, so the notice follows a NUL at the end of the stored message. Reading a summary takes it off again.

## Files with no stamps

Their origin cannot be proved, so a remembered export is never merged against. It only gives cause to refuse: see
[F32](bugs/F32-empty-jsonl-export-deletes-new-work.md), [F34](bugs/F34-old-builds-export-undoes-work-after-upgrade.md) and
[F41](bugs/F41-table-without-stamps-revives-records.md).

## What it costs

- A row is 34 bytes longer in CSV and 49 in JSON, and takes two hashes to write. GeoJSON is read twice and each feature is parsed.
- A CSV or GeoJSON file with no stamps needs `--overwrite` to change or delete anything.
- Changing a cell again after importing it needs `--keep-mine`, or a fresh export.
- Each edited row is looked up in the commits since its export, or in the whole log for another replica's export.

## What cannot be known

An edit that is taken back in the file, and imported on a replica that has no receipt, looks unedited: the stored value stays, with a
note. Refusing it would stop every second clerk too, with no option that keeps both clerks' edits. A replica that has not yet heard of an import
takes the same file for new.

## What was weighed

| Idea | Why not |
|---|---|
| A random id for every export | Dumps of equal data would differ, and programs compare them. |
| A digest of the record alone | It proves an edit, but not a deletion, and it cannot tell two exports from two copies. |
| Refusing every repeat | A crew that imports its file daily would be stopped by any correction. |
| Taking any earlier value in history for an earlier import | Every correction back to an old value would be refused on another replica. There the write must also start from the row's base. |

## What the model found

`larch-model --files` was written with the stamps, and found three holes in them. An added row that equalled the stored record got no
receipt, and so came back after a deletion. A side that a conflict had already was counted as a change. An added row that was
deleted and then edited in the file came back on another replica.
