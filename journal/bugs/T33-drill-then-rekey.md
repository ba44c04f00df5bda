# T33. After a rehearsed restore, the real depot's next `rekey` shuts it out

**Fixed.** Found by an audit of the fixes. The record of revocations caused it, and the first repair, in T31, was incomplete.

**How it showed.** A backup was tried at the depot's path with `rekey`, and never served. The real depot was put back. After its own next `rekey` both of its keys were revoked, and no van could sync.
No data was lost.

**Cause.** The trial wrote its retirement of the shared key to the depot's record. The depot left that out only while it named the *present* key. Under the next key it was learnt,
and it kept neither that key nor the later vans. By reading, a trial's `recover` did like harm with no `rekey`: its ruling shut out the vans of a revoked depot that the backup had not heard of.

**Fix.** The record is there to keep others out. It gives back no retirement of the depot's own name, and a ruling only together with a revocation, or if it has out a key that is in.

**Our first rule** gave a ruling back only with a revocation that it undid. An audit showed that a restore then dropped the ruling which had ended a stolen depot's shield, and let him in.
`a_ruling_comes_back_that_ended_a_stolen_depots_shield` covers that.

**Rejected:** marking each fact with the life that wrote it. A depot that is put back after a real restore must still take that restore's revocations.

**What it costs.** A restored depot gets any other ruling back from its peers, as it did before there was a record. A `revoke` in a trial at the depot's own path still counts for the real depot,
which cannot tell a trial from a restore that was served. A trial's `recover` did too, until [T43](T43-a-trials-ruling-counts-at-the-real-depot.md) was fixed, which also changed which rulings come back.

**Tests.** `nor_its_later_keys_nor_the_vans_that_the_trial_had_not_heard_of` in `a_restored_depot_forgets_no_revocation.rs`, which fails without the fix. `a_ruling_comes_back_with_the_revocation_that_it_undid` guards the other side.
