# F481: Other saves passed for the check-in that a branch lacked

**Found by.** The review of the rule on proof in working copies, with QGIS and geopandas.

**How it showed.** On a restored van, or an older local branch, the file's correction was wiped.

**Cause.** Any save or commit of the same member counted as the saves that the file showed.

**Fix.** The file names its last check-in until that is in a commit. A branch needs its receipts or its notice.

**Test.** `other_work_does_not_pass_for_the_check_in_that_a_branch_lacks`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
