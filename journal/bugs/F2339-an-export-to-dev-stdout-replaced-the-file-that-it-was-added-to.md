# F2339: An export to /dev/stdout replaced the file that it was added to

**Found by** an independent test.

**How it showed.** With `>>`, the earlier lines were lost.

**Cause.** The link was followed, and its target replaced.

**Fix.** That path means `-`.

**Test.** `an_export_to_standard_output_by_its_path_is_added_to_what_was_there`, in `crates/larchdb/tests/cli/files_keep_their_meaning.rs`.
