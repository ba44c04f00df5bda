# F903: Importing a GeoPackage dropped its rules in silence

**Cause.** Only values are stored, and nothing looked at the rest. Tables with no geometry beside the layer were passed over too.

**Fix.** Notes name the date types, `NOT NULL`, `UNIQUE`, defaults, pick-lists, ranges and tables that are left behind.

**Test.** `an_import_names_what_it_drops_of_a_geopackage`
