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

## Each ambiguity, and the program that causes it

An import refuses these, with the row, the record and the cause.

| In the file | It could be |
|---|---|
| `1,5` for a number, or `3/4/2008` for a new date | read in two ways |
| `4/3/2007` for a stored `2007-03-04`, unless the file's other dates put the day first | day and month swapped |
| `2138` where a CSV export had `'02138` | an edit, or a program that dropped the apostrophe and the zero |
| In a table that was made from a GeoJSON export, a date or a time with the figures of a stored text, such as `2001-02-03` for `1-2-3`, or with its seconds rounded or its zone dropped | a program's misreading |
| `True` for the text `true`, or nothing for `None`, in a table that was made from a GeoJSON export | pandas's doing |
| `1.0` where an export of whole values had `1` | pandas's doing |
| An exported text without its tabs, with `?` for letters, or in GeoJSON without the spaces around it | LibreOffice's or a shapefile's doing |
| In an exported table, `1234` for `1.234`, `1.250` for `1250`, or `1250,5` or `1,250.5` for `1250.5` | a spreadsheet's separators. If it is meant, write `1234.0` or `1.2500`, or in a CSV export an apostrophe before a text |
| In an export, a number rounded to a capital `E`, to about nine digits or more, or to ten decimals or more: `1.23E-05`, `1.23457E+11`, `0.0` for `1.5e-11` | a spreadsheet's or pandas's doing. If it is meant, add zeros after the last decimal and use no capital `E`; zero is `0` |
| In an exported table, `6/14/2007 10:30` for `2007-06-14T10:30:45` | Excel's doing. If it is meant, write `10:30:00` |
| In an export, `TRUE` for the text `WAHR` or `VRAI`, or the JSON number `2007` for `2007-06-14` | a program's misreading |
| `["Ines"]` or `(1:Ines)` where a GeoJSON export had `"Ines"`, unless the JSON column still has single values | GDAL's doing, where another record has a list |
| An exported geometry with its coordinates rounded | GDAL's doing. It keeps seven decimals in a GeoJSON sequence, or with `RFC7946=YES` |
| Exported positions without their fourth number, or unmoved and without their heights | GDAL's doing |
| Another value for an exported feature's own `id`, unless it is of another JSON type and so is passed over | an id that geopandas or GDAL made up. Write the file without ids (`drop_id=True`), or use `--exact` |
| A new id `7` when `007` is stored and is not in the file | that record again |
| A column with the first ten letters of a missing one, text cut to 254 bytes, or a date without its time | a shapefile's doing |
| A column that is a missing one in another case, such as `OWNER` | that column, renamed |
| A list with `...` in its middle | NumPy's doing |
| A GeoJSON export in which every geometry is null | a program that kept only the attributes |
| A new geometry with no `crs`, between records in two systems | in either |

A whole value that was exported and has been in a table is guarded too. It stays if it was only cut short or has other line ends.
Any other respelling in this table or in [the table of respellings](../docs/reference/formats.md#what-counts-as-an-edit) is refused, such as `6/14/2007` for `2007-06-14`. If it is meant, put an apostrophe before it, or use `--exact`.
