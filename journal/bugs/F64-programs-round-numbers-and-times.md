# F64. Calc kept three digits of a number with an exponent

**Found by** an audit of clients.

**How it showed.** `1.2345678e-05` was stored as `1.23E-05`. The same went for Excel's forms `1.23457E+11` and `6/14/2007 10:30` (in files
made to imitate it), and for pandas's `0.0` for `1.5e-11`. An edit typed as `6/14/2007 9:30` became `2007-06-14T9:30`. The import exited
with 0.

**Cause.** Only rounding to 15 digits was known. An edited time's clock was copied as it was typed.

**Fix.** In an exported row, a number is refused if it is the stored one rounded to a capital `E`, to about nine digits or more, or to ten
decimals or more. So is a time that lacks just its seconds. An hour gets two figures.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`:
`a_number_or_a_time_that_a_spreadsheet_may_have_changed_is_refused` and `a_property_that_a_program_rounded_or_misread_is_never_saved`.

**Cost.** A person who means such a rounding writes more zeros after it.

**What stays.** Coarser rounding, as by a cell's format, is still an edit. So is a number that was edited and then rounded. Excel itself was
not run.
