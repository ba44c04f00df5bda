# Can the store's fault tests fail?

The tests in `crates/store/tests/store` cut the power, kill a process or fail a call at every disk operation of a script
that saves, folds, rotates and collects. They all passed on their first run, which proves little. So each safeguard was
removed in turn from be4072c, and the tests were run again.

| Removed | Tests that failed | One of them |
|---|---|---|
| The log's sync | 12, and one hung | `power_fails_at_every_operation` |
| The sync of a footer | 14 | `power_fails_at_every_operation` |
| The directory sync after a bulk segment | 8 | `a_survivor_carries_on_from_a_process_killed_at_every_operation` |
| The sync of a new log | 10 | `creation_is_all_or_nothing` |
| The directory sync after renaming `head` | 10 | `power_fails_at_every_operation` |
| That sync by the next writer, if the first died | 8 | `a_survivor_carries_on_from_a_process_killed_at_every_operation` |
| Recovery's sync | 2 | `power_fails_again_at_every_operation_of_recovery` |
| Recovery's rewriting of unmarked frames | 1 | `a_clean_shutdown_does_not_make_the_store_look_sound` |
| Rewriting the log after a failed sync | 1 | `the_same_process_recovers_before_it_acknowledges_more` |
| Rewriting a bulk segment after a failed sync | 1 | `a_commit_may_be_retried_with_the_nodes_that_it_wrote` |
| A session's pin on its snapshot | 3 | `a_session_of_another_process_keeps_its_snapshot_and_no_more` |
| Its pin on bulk writes | 3 | `it_may_run_between_the_last_write_and_the_commit` |
| Its pin on log writes | 2 | `writers_read_back_what_they_saved` |
| The compare-and-swap | 2 | `every_swap_happens_once_and_stays` |
| Hiding commits until they are synced | 1 | `to_threads_processes_and_newcomers` |
| Writing a node in bulk if its child is unsealed | 1 | `a_tree_from_another_live_session_can_be_built_on_and_committed` |
| Releasing the reserve | 2 | `whatever_filled_it` |
| Holding collection back after a mend | 0, then 1 | `a_session_that_holds_the_node_from_before_a_mend_keeps_its_children` |

The last one escaped at first: the children lay in a log that the session pinned anyway. The test now seals that log first.

The three rewrites are caught only because the simulated disk copies Linux: after a failed sync the pages stay readable,
and a second sync succeeds without writing them.

## Faults that were found

- **A dying process pinned an unfinished log.** Its locks are not freed at the same instant, so a collector could get the
  append lock and still see its pins. It then tried to read roots from a log with no footer, and gave up. Only real
  `kill -9` showed this, since the simulated kill is atomic. The test printed the child's panic and passed; it now fails
  on anything that a child writes to stderr. New logs are no longer pinned.
- **Rot in the newest commit was rolled back in silence** unless the store had been closed cleanly. A mark now follows
  every sync, in the page that the next commit writes anyway.
- **A full disk could refuse the removal that would free it.** The log kept spare room for commits, but ordinary commits
  could use it up. The extra marks shifted the sizes enough to show this. Removals now borrow from the reserve.
