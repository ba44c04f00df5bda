# Stamps in exported rows

## The problem

An import [guessed a file's export](stale-exports.md) from its name and from counts of like cells. Different histories give the
same bytes with opposite right answers: a second clerk's copy is the first clerk taking edits back, and eleven corrections are
an old export. So the proof has to travel in the file.

## The stamp

`larch_base` is a letter for the export's format and 32 digits, with 8 more for a key in conflict. The digits are 16 consonants,
so that no program reads a number or a date, and no search for a word finds one.

| Part | Bits | What it is for |
|---|---|---|
| Fleet | 16 | Another fleet's export may add any key. In this fleet an absent key may have been deleted. |
| View | 32 | A digest of the contents' root and the range. Another replica works it out again for the versions that it keeps, and so learns what `--replace` may delete. |
| Turn | 16 | Two exports of one version are not copies of each other. It is zero in JSON Lines until edits come back, so that equal data gives equal dumps. |
| Key | 16 | A row that was copied to make a new one counts as having no stamp. |
| Record | 48 | It finds the base: the stored record, the remembered export's, or one in history. |
| Sides | 32 | `--resolve` settles only what was shown. |

Two fleets or two keys that share a digest cost a refusal.

## Receipts

A stamp cannot say whether its file has been imported. So each import keeps, for its export and branch, a digest of each cell
that it brought. The same value again is a repeat. Any other value is refused, unless it is a conflict on every reading.
Another replica has no receipt, and looks for the same edit in the commits that it holds.

## What it costs

- A row is 34 bytes longer in CSV and 49 in JSON, and takes two hashes to write. GeoJSON is read twice and each feature is parsed.
- A CSV or GeoJSON file with no stamps needs `--overwrite` to change or delete anything.
- Changing a cell again after importing it needs `--keep-mine`, or a fresh export.
- Each edited row is looked up in the commits since its export, or in the whole log for another replica's export.

## What cannot be known

An edit that is taken back in the file, and imported on a replica that has no receipt, looks unedited: the stored value stays, with a
note. An edit that was changed back is saved again by a replica whose history does not show it. Closing these would take receipts
that travel with commits.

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
