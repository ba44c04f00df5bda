# K17: A directory that replaced a store lost a file

**Found by** the review of known issues.

**How it showed.** If another directory took a store's path just after Larch had checked it, a removal or a rename hit the new one.

**Cause.** The check and the change each went by the path.

**Fix.** Larch opens the directory before the check, and removes and renames through that handle. It drops an attachment in the same way.

**Test.** `a_directory_that_comes_just_after_a_check_loses_no_file`, in `crates/store/tests/store/a_process_notices_that_its_files_are_gone.rs`.
