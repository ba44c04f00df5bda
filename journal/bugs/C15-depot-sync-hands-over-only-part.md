# C15. A sync between depots handed over only part of mainline

**Found by** an audit.

**How it showed.** `sync` exited with 0, and the operator retired the depot. The other had only the steps up to a mainline that the
first had dropped, or only the first 20,000 commits.

**Cause.** A plan of steps may end early. A link that stays asks for the next, but a one-off sync took any plan for the whole.

**Fix.** In a one-off sync a plan counts only if it reaches the peer's mainline. Otherwise the ledgers are compared.

**Test.** `one_sync_hands_a_depot_all_of_mainline_across_a_gap_in_what_is_retained`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** The depot that is behind then merges in steps of its own.
