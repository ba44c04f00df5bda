# A1: empty attachments pile up in the cache

**Found by** seed 4 of the scenario `attachments`: a van whose cache was limited to nothing kept two files.

**Cause.** The limit counted only the files' own bytes, so any number of empty ones fitted.

**Fix.** The cache also holds at most one file for each 4 KiB of its limit. `empty_files_do_not_pile_up_in_the_cache` tests it.
