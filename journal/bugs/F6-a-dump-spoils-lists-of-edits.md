# F6. After one dump, a list of edits lost rows or conflicted with itself

**Found by** an earlier review.

**How it showed.** A row that set a lot back was dropped, and a second list made a conflict with the first.

**Cause.** Any remembered export claimed a file that had one equal field.

**Fix.** JSON Lines rows with no stamp are plain writes. Other records with no stamp are refused where they differ from what is
stored.

**Tests.** In `crates/larchdb/tests/cli/exports_of_other_replicas_undo_no_work.rs`: `a_dump_sets_no_list_against_the_one_before`.
The first test, `a_list_of_edits_is_saved_as_it_is`, passes on `e7d3cb9` too.

**Cost.** A hand-written CSV of corrections needs `--overwrite`.
