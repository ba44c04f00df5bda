# F41. A table whose stamp column was removed brought back deleted lots

**Found by** an audit, by reading. The crew model found it too, for a table whose last stamped row was removed.

**Cause.** A table with no stamps could add any absent key.

**Fix.** It is refused for a key that history shows to have been deleted, or that a remembered table showed or brought. A crew's taking back of
its own addition does not count, so an import that was undone can be made again.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `a_table_that_has_lost_its_stamps_brings_back_no_deleted_record`,
`history_shows_a_deletion_where_no_export_is_remembered`, `a_table_whose_import_was_undone_adds_its_records_again`.

**Cost.** Each new key is looked up in the log and the remembered exports, unless `--overwrite` is given. Loading a table again after a `revert`
needs `--keep-mine`. A van that has neither the history nor the export takes the key for a new one.
