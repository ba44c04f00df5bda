# R1143. A device's pick conflicted with its own earlier save

**How it showed.** The second of two saves to a key was rejected. The device's crew picked the commit, and got both values as sides.

**Cause.** A device's ledger lists no rejection, so the pick led on from the state before the commit.

**Fix.** On a device, a pick leads on from any of the commit's own saves that the branch shows.

**Test.** `a_pick_of_a_rejected_overwrite_replaces_the_save_that_stayed`.
