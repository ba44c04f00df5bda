# F243: A system with no EPSG number was lost or misread (F244)

**Found by.** The review of GeoPackages from real programs.

**How it showed.** Exports said "undefined", so a reprojected layer passed for unchanged. CRS84 was stored as a foreign system, and a definition in WKT 2 was dropped.

**Cause.** Systems were read, written and compared only by EPSG's numbers.

**Fix.** A file gets the stored definition and name. Systems are compared by the ids inside their definitions, and failing that by their text.

**Test.** `a_system_that_epsg_does_not_list_is_kept` and `a_system_is_known_by_its_definition`, in `larchdb/tests/files/geopackages_keep_their_meaning.rs`.

**Cost.** Larch has only EPSG's definitions. GDAL finds none for another system that came from GeoJSON as just a name.
