# R2366. A rejected renumbering in several commits doubled every lot

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** Copies in three later commits all merged.

**Cause.** Each commit's new keys were counted alone.

**Fix.** They are added up over the crew's waiting commits.

**Test.** `copies_in_several_later_commits_stay_held` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
