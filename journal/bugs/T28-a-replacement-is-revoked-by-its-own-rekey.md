# T28: a replacement that takes a new key at a restored depot is revoked for it

**Fixed.** Found by an audit. The fix for T4 had caused it.

**How it showed.** A van was replaced, the depot was restored from before that, and the new van's first contact was `rekey`. That exited with 6, and so did every later `sync`. Nothing was lost.

**Cause.** The depot admitted the new key first, and then heard from the van that its name had been revoked. So it took the key for an heir.

**Fix.** A key that is itself [vouched for](T22-the-heir-of-a-lost-depot-stays-in.md) vouches for its next one. On the same disk the depot also has its [record](../what-survives-a-restore.md).

**What it costs.** One more fact for such a `rekey`. A replacement that an earlier build admitted has no voucher, so at a depot that has not heard it still needs a second invitation.

**Test.** `a_replacement_may_take_its_next_key_at_a_depot_that_has_not_heard` in `an_heir_stays_out_without_its_depot.rs`.
