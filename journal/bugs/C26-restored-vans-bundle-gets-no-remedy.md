# C26. A van that was restored from before its new key was told only to make its bundle again

**Found by** the simulator, with `--custody` (seeds 297 and 1140 at the time).

**How it showed.** A van took a new key, and was then restored from an older backup. It used only bundles. Every depot refused them with "make it again, on a replica
that has heard of the new key", which cannot help, so the van never caught up.

**Cause.** That refusal had just replaced the one for a revoked member, which named the remedy. It assumed that the maker still had its new key.

**Fix.** The refusal also says what to do if the key is lost: `rekey` with a new invitation.

**Test.** `a_van_that_has_lost_its_new_key_is_told_the_remedy_by_bundle`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. The simulator's operator does only what a refusal tells it to.

**Cost.** None.
