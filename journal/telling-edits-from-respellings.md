# Telling edits from respellings

## The problem

Other programs write the same data in their own way. Of Cambridge's 13,077 parcels of 2013, 0.1 took 12,582 for changed
after a trip through a GeoPackage, and all of them after geopandas. Two crews that each edited one parcel made 12,580
conflicts. 0.1 had a rule for CSV cells alone ([tables and types](tables-and-types.md)).

To learn what the programs do, one feature with two dozen awkward values went through GDAL 3.6 and LibreOffice 7.4. GDAL
prints coordinates with 15 digits or 15 decimals, clamps long integers, cuts times to milliseconds, parses strings that hold
JSON, turns a mixed column into strings, and writes lists as `(2:1,2)`. LibreOffice runs a formula and drops leading zeros
even from a quoted cell.

## Options

| Option | Why not |
|---|---|
| Store one canonical spelling | It changes every root of 0.1. Nor can it work: a number cut to 15 digits has no canonical way back. |
| A tolerance, such as 1e-9 | It loses a small real edit, and says nothing of dates, nulls or ids. |
| Ask whether the file's value is something that a program makes of the stored one | Chosen. |

The question has a direction, and that is what lets the smallest edit through. `0.3` may be a printing of
`0.30000000000000004`, but `0.3000000000000001` cannot be. `2138` may come from `02138`, but never the reverse.

Some things are still both. Rounding to seven decimals is what `ogr2ogr` does for RFC 7946, and also what undoing a tiny move
looks like, so it counts as an edit: a false edit can be seen and taken back, and a lost one cannot. Dropping a zero from a
CSV cell goes the other way, since spreadsheets do it far more often than people. `--exact` is for the people.

## Keeping text from a spreadsheet

| Spelling of `007` | What LibreOffice saved |
|---|---|
| `"007"` | `7` |
| `="007"` | `007`, but by running a formula, and any other reader sees the formula |
| `'007` | `'007` |

The apostrophe was chosen. It goes only before text that is at risk, so most cells stay as scripts expect them. The guard
alone is not enough, because a table that Larch never exported also goes through spreadsheets. So a new id is looked up in the
few spellings that could have become it, and the file is refused if one is stored and is not in the file too. Mapping `7` to
`007` unasked would write one record over another whenever both are real.

## Result

`crates/formats/tests/real_programs.py` sends both editions through `ogr2ogr` (GeoJSON, CSV, a GeoPackage, and a GeoPackage
then CSV), geopandas and LibreOffice. Unedited, all 13,077 and 13,035 records come back unchanged by every route. With three
edits, those three arrive, and another crew's three survive.

## Wrong guesses

- That the real programs would show nothing that the first probe had not. geopandas writes a list as NumPy prints it,
  `['Omar' 'Wen']`. It cannot read one parcel of each edition, which has a ring of one point, and gives it back with no
  geometry when told to carry on. Both passed for edits at first. LibreOffice cuts a cell at 65,535 characters, which
  only one road of the 2014 edition reaches.
- That a geometry's own `crs` should outrank its collection's. GDAL reprojects the coordinates and copies that member
  unread, so degrees came back labelled as a national grid. Exports now name the system only on the collection.
- That only the file needed the tolerant comparison. Another crew's `put` with different white space made a false clash.

## A first import

An empty branch has nothing to lay records over, so the rule is skipped. What remains is noting each file's columns and
checking its quotes. These are seconds of processor time with four threads: the median of six runs, alternating with 0.1
on a heavily loaded machine, where single runs were up to 18% from the median.

| File | 0.1 | Now |
|---|--:|--:|
| A million rows of JSON Lines, 70 MB | 1.60 | 1.59 |
| A million rows of CSV, 58 MB | 2.72 | 2.65 |
| 260,000 parcels of GeoJSON, 111 MB | 3.74 | 3.77 |

A later import of plain rows now looks each key up, to count its edits. For 100,000 rows over that million it took 0.81 to 1.00 s,
against 0.70 to 0.80 s in 0.1 (three runs).
