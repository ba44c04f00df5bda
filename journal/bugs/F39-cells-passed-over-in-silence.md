# F39. Some differing cells of a feature are passed over with no word

**Found by** an audit.

**How it showed.** An edited `bbox`, an emptied `crs` cell, and a `crs`, `id` or foreign member that is removed from one feature
give "0 changed" and no note. `e7d3cb9` has it too.

**Cause.** `lay_members` does not count `bbox` and `crs` as respelt, and never looks at members that the row lacks.

**Fix.** Each stored member that stays against the row is counted and listed as a respelling.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`: `members_that_are_kept_against_the_file_are_named`.

**Cost.** A program that drops every feature's `id` or `bbox` now gives a respelt cell for each.
