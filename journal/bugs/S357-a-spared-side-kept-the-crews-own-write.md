# S357. A van showed a side that its own resolution had replaced

**Found by** the crew model, at seed 610007937. It came with the fix of [S382](S382-a-vans-branch-shows-two-splits-with-no-conflict.md).

**How it showed.** Two crews wrote `C`, and each resolved it away. A van that had both resolutions still showed `C` as a side.

**Cause.** To spare mainline's newer `C`, the branch took that value out of what the resolution had been shown. That spared the crew's own pending `C` too.

**Fix.** Only mainline's side is spared.

**Test.** `a_resolution_still_replaces_its_crews_equal_value`, in `testing/model/tests/a_branch_shows_a_kept_side.rs`.
