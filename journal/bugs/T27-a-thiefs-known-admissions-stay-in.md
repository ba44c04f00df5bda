# T27: members that a thief admitted stay in, unnamed, if the fleet had heard of them

**They are now named, and no rule can shut out just those.** An audit suspected it, and an experiment showed it.

**How it showed.** A stolen depot admitted a van, and synced. After `revoke` and `recover` the van still synced, and neither command mentioned it. The manual said to look
through `members`, where a thief's van under an honest van's name is easy to miss.

**Cause.** A revocation keeps the admissions that its depot has heard of, or retiring the founder would strand every van.

**Why no rule decides it.** Take two histories in which a depot admits a van, syncs, and is revoked. In one the theft comes before the admission, and in the other after the sync.
Every replica has the same bytes in both, so any rule that shuts out the first van shuts out the second. Only the operator knows whom he invited.

**What was done.** `revoke` lists every member that stays in on the revoked depot's word, or on that of a depot which it admitted, with its key. They come in the order that the revoking
depot heard of them. A thief chooses the dates that he signs, but cannot put his members ahead of those that were known before the theft.

**What it costs.** Revoking the founder prints a line for nearly every member.

**Test.** `the_members_that_are_in_on_a_revoked_depots_word_are_named_in_the_order_that_they_were_heard_of` in `revoked_keys_stay_out.rs`.
`checks/open_bugs/thiefs-known-van-stays-in.sh` is expected to fail.
