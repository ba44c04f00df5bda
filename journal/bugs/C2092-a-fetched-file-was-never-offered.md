# C2092, C2093. A file that had only been fetched was never offered

**Found by** an independent test.

**How it showed.** A restored depot got the key back from a van, but not the file in its cache. The wait succeeded.

**Cause.** Links and bundles never asked about fetched files.

**Fix.** They ask about the whole cache. A file that no depot has is then carried like any other.

**Test.** `a_file_that_was_only_fetched_goes_back_to_a_restored_depot`.
