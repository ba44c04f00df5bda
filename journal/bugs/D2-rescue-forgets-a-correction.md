# D2. A rescue dropped a commit that had been delivered

**Found by** an earlier review.

**How it showed.** A van sent a commit by bundle, and the crew then deleted a key that it had added. A bit flipped in the commit.
The key came back on mainline, with no conflict.

**Cause.** The rescue turned the commit back into saves. The deletion then netted to nothing, while the depot merged the original.

**Fix.** The change is first made again from the branch, as well as from the undo log, and its hash proves it. `sync` then asks
the peer. Only after that is the commit replaced by saves, and it is remembered with its keys. If it ever reaches the branch, the
replica withdraws it, so every correction holds, whether it came before the rescue or after. Where two changes are both
unreadable, so that the keys are unknown, the range is named as lost.

**Tests.** `a_correction_outlives_a_damaged_commit_that_had_been_sent` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** In that last case mainline shows the old value until the van has seen the commit there and has sent again.

**What failed.** The first plan was to record which commits may have left, and never to replace those. But a cut upload counts as
"may have left", and a depot that never got the commit would wait for it for ever. The second was to save the corrections again
when the commit turned up, which misses a put-back made after the rescue.
