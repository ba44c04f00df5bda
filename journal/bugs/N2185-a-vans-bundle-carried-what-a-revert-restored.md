# N2185. A van's bundle carried all that a revert restored

**Found by** an independent test of 0.4.0.

**How it showed.** A reply between two vans took 550 KB, against 3 KB by link.

**Cause.** It could start from an older mainline only by a stored step, and the van had none from before the wipe.

**Fix.** It starts from a mainline before the loss if both hold that, and a sample shows it to be nearer.

**Test.** `a_vans_bundle_does_not_carry_what_a_revert_restores`.
