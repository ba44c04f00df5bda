# A425: A trigger kept a check-in from ending

**Found by.** The review of the HTTP server.

**How it showed.** The server spun after its client had gone, and held the branch.

**Cause.** A check-in runs the file's triggers, with no limit.

**Fix.** SQLite may take a number of steps in proportion to the file and to what is written into it.

**Test.** `an_endless_trigger_ends_its_check_in`, in `larchdb/tests/files/geopackages_keep_their_meaning.rs`.
