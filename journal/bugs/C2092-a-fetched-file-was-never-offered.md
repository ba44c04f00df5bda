# C2092, C2093. A file that had only been fetched was never offered

**Found by** an independent test.

**How it showed.** A restored depot got the key back from a van, but not the file in its cache. The wait succeeded.

**Cause.** Links and bundles never asked about fetched files.

**Fix.** They ask about the whole cache. A file that no depot has is then carried like any other.
The first fix took "no keeper in reach" for "no keeper", so with three depots a van sent its whole cache to one that was cut off (C2385, also found by an independent test). A depot now says when two others may keep a file.

**Test.** `a_file_that_was_only_fetched_goes_back_to_a_restored_depot` and `a_fetched_file_is_not_sent_to_a_depot_that_is_only_cut_off_from_its_keepers`.
