# A16. A guard's panic and a second handle hurt other callers in Rust

**Found by** an earlier review.

**How it showed.** A guard that panicked made other threads' saves panic. A handle opened through a link deadlocked inside a
transaction.

**Cause.** The group's leader ran every guard unprotected, and transactions knew a replica by the spelling of its path.

**Fix.** A panic is caught and resumed in its own caller. A replica is known by its folder's inode. A guard counts as a transaction, so
it cannot wait for its own save.

**Tests.** `replica/group/tests.rs` and `crates/larchdb/tests/replicas/a_transaction_cannot_wait_for_itself.rs`.

**Cost.** None.
