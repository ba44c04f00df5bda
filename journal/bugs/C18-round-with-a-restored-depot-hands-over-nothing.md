# C18. A round of bundles with a restored depot handed over nothing, and did not say so

**Found by** an audit.

**How it showed.** Depot e was restored, and depot d began a round. All four commands exited with 0, and e still lacked d's work. A second round mended it,
but an operator who retired d after one would lose what only d had.

**Cause.** d's bundle holds only what it has merged since the two last had a mainline in common, and the restore took e back before that. The reply
shows it, but `take_outlook` reported a gap only on a van.

**Fix.** A depot that applies another's reply counts the commits of the answered mainline that the other still lacks, and exits with 11.
What either depot merges during the round does not count, or a busy depot would never exit with 0.

**Test.** `a_depot_reports_what_a_restored_depot_still_lacks_after_a_round` and `what_depots_merge_during_a_round_is_not_reported_as_lacking`,
in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** It still takes a second round, since the first bundle cannot know of the restore. It also caused C25.
If the answered mainline is no longer kept, the current one is counted, which may ask for a round too many.
