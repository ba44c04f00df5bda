# F62. Calc in German turned 1.234 into 1234

**Found by** an audit of clients.

**How it showed.** The unedited number came back as `1234`, and was stored. The text `1250.5` was likewise replaced by `1250,5`, `1.250,5`
or `1,250.5`, and `WAHR` by `TRUE`. The import exited with 0.

**Cause.** No rule knew another language's separators.

**Fix.** In an exported table, a cell is refused if it is the stored number with other separators, or without a point that has three figures
after it.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`:
`a_number_or_a_time_that_a_spreadsheet_may_have_changed_is_refused`.

**Cost.** A person who means `1234` there writes `1234.0`, or an apostrophe before a text.

**What stays.** Only the German and French words for truths are known.

**Two more cases, found by an audit.** A decimal comma was still stored in a column that also had a text, and is now refused: see `a_decimal_comma_is_refused_in_a_column_that_also_has_a_text`.
The advice to add an apostrophe stored that apostrophe if the table was made from a GeoJSON export, and the advice to use `--exact` made texts of a CSV row's other fields. Each now names the format to use.
