# F36. An unedited CSV export that passed through pandas cleared texts such as `None` and `N/A`

**Found by** a tester.

**How it showed.** With default options pandas empties `NA`, `N/A`, `None`, `null`, `nan` and the like, and the import saved the
empty cells. It also saved `Infinity` as `inf` and the text `true` as `True`, and through LibreOffice `12:30:45.123456` as
`12:30:45.12`. `e7d3cb9` has it too.

**Cause.** `needs_guard` gave those texts no apostrophe.

**Open.** `checks/open_bugs/pandas-clears-unedited-cells.sh` is expected to fail.
