# C16. A carrier collected a commit that its author's new key had adopted

**Found by** an audit.

**How it showed.** A van replaced its key while a neighbour carried its day. The neighbour's collection deleted the commit, though it
was not barred.

**Cause.** Retention had its own test for a revoked author, which knew nothing of adoption.

**Fix.** That test is gone. Whatever is in the inbox is kept, and so is whatever is barred.

**Test.** `a_carrier_keeps_a_commit_that_its_authors_new_key_has_adopted`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** None.
