# Tables and types

This was the first rule, for CSV alone. [Telling edits from respellings](telling-edits-from-respellings.md) widens it to every
format, to files of new rows, and to `007` turned into `7`.

## The problem

A crew exports parcels as CSV, corrects three cells in a spreadsheet and imports the file. A table has only text, so all
13,035 Cambridge parcels came back changed: numbers as strings, and features as flat objects that no GIS program reads.
That is a day's link spent, and a conflict with every other crew. The same import also settled every open conflict in
favour of the value that the export happened to show.

## Options

| Option | Why not |
|---|---|
| Guess types from the cells | `007` and `106` in one column of lots would become a string and a number. |
| Put types in the header, or in a file beside it | Spreadsheets and people drop both, and other programs' tables have neither. |
| Leave out unchanged rows, and store the rest as text | The three records that matter are the ones that would be ruined. |
| Lay each row over its stored record | Chosen. The store already knows every type, cell by cell. |

With it, that round trip changes three fields of three records, and the import takes 56 ms.

## What it costs

The result of a CSV import now depends on what is stored, as well as on the file. The case in which that must not show
is a new edition of a table, whose root should equal a fresh import's. It would have shown with a new column that is
empty in some rows, since an empty cell is how an export spells an absent field. So under `--replace`, a record of
strings alone is taken literally. JSON records that are all strings, but lack some fields, then gain empty ones.

A cell that was null has no type of its own, and neither has a new row. They take the type that their column has in the
records met so far, a batch of 4,096 rows ahead. A file of new rows alone meets none, and is stored as text.

Spreadsheets respell `1.50` and `true`, and cut numbers to 15 digits. Those cells count as unchanged. A number rounded
further, or `007` turned into `7`, cannot be told from an edit, and counts as one.

## Rows of totals

A row with the id `Total` was imported with a note, which a script never reads, and then spread to the fleet. Dropping
it unasked would lose a real record in a table of words or of firms. So the file is refused until `--totals` chooses.
