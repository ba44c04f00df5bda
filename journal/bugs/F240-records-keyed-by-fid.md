# F240: An export gave records each other's keys, and other types (F245)

**Found by.** The review of GeoPackages from real programs.

**How it showed.** With `--key fid`, 11 of 12 parcels got another's key in a new fleet. Lists came back as text, and a renamed file added `_fid` to every record.

**Cause.** The row's number was written over the field of that name. Nothing said which texts were JSON, and programs do not copy the table of names.

**Fix.** A field comes before the row's number. An export notes which cells show JSON. `_fid` always stands for `fid`, so no table is needed to tell.

**Test.** `an_export_keeps_names_types_and_keys`, in `larchdb/tests/files/geopackages_keep_their_meaning.rs`.

**Cost.** A property `_fid` now shows as `__fid`. If a program saves an export as a new file, a new fleet still gets its lists as text.
