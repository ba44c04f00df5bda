# T43: a trial's ruling counts at the real depot

**Fixed.** Found by an audit of the fixes. The last repair to [T33](T33-drill-then-rekey.md) widened it.

**How it showed.** A backup was tried out at its depot's own path, against the manual's advice, and `recover` was run there. The real depot was put back, and took that ruling.
A stolen van that the trial had reinstated was a member again. A van that the real depot had reinstated since the backup was out again.

**Cause.** The trial writes to the depot's record of revocations. The real depot could not tell that from having been rolled back in place, where it must take its rulings back:
dropping them let a stolen depot in.

**Fix.** Each ruling in the record names its writer, by a digest of life and place, and a backup remembers its original's. A depot takes back its own rulings, and never another writer's.
That writer may have been a restore that was served, so if its ruling may decide whether a revocation counts, the depot is held, once for each such ruling.

**Rejected.** Holding and then taking the ruling, as was first planned: a held depot still swaps rulings with its callers, and a bare `--confirm` would let the thief in.
Holding for every ruling that the roster lacks: each restore from before a `recover` would wait, and the operator would have to rule again.

**What it costs.** 9 bytes for each ruling in the record. A depot that goes back past another restore's ruling waits for `members --confirm`, and gets the ruling from a peer or by a new `recover`.
A trial's `revoke` still counts for the real depot.

**Tests.** In `a_restored_depot_forgets_no_revocation.rs`, `a_trials_ruling_lets_no_thief_in_at_the_real_depot_nor_after_a_later_restore`, which was the open bug's script, and
`a_ruling_by_a_restore_that_was_served_is_not_passed_over_either`.
