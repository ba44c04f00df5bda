# C529. A purge on a depot destroys an uncommitted replacement

**Found by** the review of the fixes to custody.

**How it showed.** Two files were attached to one key on a depot with no commit between. A purge by key destroyed the later one, and left the wrong one.

**Cause.** The check for a key's other files read only commits.

**Fix.** It also reads the labels of the files that the depot has, since each names its key. That finds undone files, and those that a van sent before they were replaced. The command takes a reference in place of a revision.

**Test.** `a_file_that_no_commit_names_stops_a_purge_by_key_and_goes_by_its_reference`

**Cost.** A purge by key or reference opens every attachment on the depot once.
