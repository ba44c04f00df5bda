# A44. A damaged tag that was deleted still failed `verify` and `backup`

**Found by** an audit of the fixes. e7d3cb9 fails too.

**How it showed.** Only a tag reached a damaged node. After `tag -d`, both commands exited with 8. Nothing was lost.

**Cause.** Two records still reached the node: the version, kept for watches by A34's fix, and the commit of the deleted branch, kept
so that it can be merged by id. Both commands took them for needed data.

**Fix.** When either command meets damage that only such remains reach, it does with them what a repair does with spare records, notes
that, and tries again. `verify` still reports what it met, and exits with 8 that once. The commit is set aside, and the next `verify`, `backup` or sync brings it back if it can be read. The version is dropped, and its sound neighbours stay.
A depot's repair now sets such a commit aside too.

**Test.** `damage_that_only_a_deleted_tag_reached_is_reported_once_and_fails_no_backup`, in `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`. It fails without the fix.

**Cost.** `verify` reads the replica twice in that case. A backup that meets damage runs a `verify` before it gives up. A cursor of the damaged version expires.

**What failed.** At first `verify` then exited with 0, which broke promise 123. The first account blamed the kept version alone, and said that a collection ends the fault. Dropping that version
did not pass the script, and nor did a collection, since the commit stays. The first fix left a lone replica's commit aside after a fault had passed, as an audit found:
`a_deleted_branchs_commit_is_back_once_a_fault_has_passed` covers that. Reading a version as it is deleted would take minutes for an old tag.
