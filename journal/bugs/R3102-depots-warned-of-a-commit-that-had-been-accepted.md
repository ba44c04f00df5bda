# R3102. Depots warned of a commit that an operator had accepted

**Found by** `turmoil-of-features-on-bad-disks`, in one of 8 runs. The cause is from reading, and a history that was made from it gives the same warning.

**How it showed.** `status` said that one depot had merged a commit which another held, and asked for an `accept` that had been given.

**Cause.** A depot signed an acceptance only if it knew of a signed hold. It signs only each crew's first hold, and another depot may have signed a later one.

**Fix.** It also signs the first 32 held commits of each `accept`.

**Test.** `no_depot_warns_of_a_commit_that_was_accepted_before_its_hold_was_heard_of` in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
