# C2. An accepted commit was never fetched

**Found by** an earlier review.

**How it showed.** `accept` succeeded for a commit that a neighbour carried. The warning went, the neighbour never offered the commit
again, and then collected it.

**Cause.** A depot sought only what other commits waited for, and forgot a barred commit at the moment that it was accepted.

**Fix.** With C1 the depot usually holds the commit already. If it does not, the commit stays on its list, is named as accepted but not
arrived, and is sought like a lost one.

**Test.** `an_accepted_commit_that_the_depot_lacks_is_named_and_sought_until_it_comes`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** A node reads the list of barred commits each time that its store changes.
