# F210: A trial branch's working copy went to mainline

**Found by.** The review of the manual's recipes.

**How it showed.** `checkin` with no `-b` saved a trial's edits on the crew's branch.

**Cause.** The file did not record its branch.

**Fix.** It does. While that local branch exists, a check-in on another needs `--force`.

**Test.** `a_trial_branchs_file_goes_to_no_other_branch_unasked`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
