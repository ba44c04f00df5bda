# C7. `wait --current` trusted a mainline that was kept on the side

**Found by** an earlier review.

**How it showed.** After a split, the wait succeeded on a van that had none of the answering depot's work.

**Cause.** "Retained, and no later mainline is on the side" stood for "covered". One more step of the van's own chain hid the fork.

**Fix.** The wait is closed only if the van's ledger has merged every commit of the receipt's mainline. The old test now only says when
to ask. A peer whose mainline the van has reached and is not on also counts as lacking some of the van's, however long it is.

**Test.** `a_van_is_not_current_with_a_mainline_that_it_keeps_on_the_side`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** One comparison of ledgers for each receipt.
