# F42. `import --replace --prefix ""` replaced every key

**Found by** an audit, by reading.

**Cause.** An unset variable made a range of all keys, and only the guard on deleting most of it stood in the way.

**Fix.** The program, HTTP and Python refuse an empty bound, as `resolve` does.

**Tests.** `an_empty_bound_replaces_nothing` in `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`, `http_imports_follow_the_same_rules.rs` beside it, and
`python/tests/test_imports_save_all_or_nothing.py`.

**Cost.** None known.
