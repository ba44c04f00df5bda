# T582. A copy from 0.1 revived its token

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A restored copy took a replaced HTTP token, and answered for dates that it had lost.

**Cause.** The upgrade saw that it might be a copy, but only held peers off and voided invitations.

**Fix.** It distrusts all that any restore does. So a 0.1 depot that was only moved, or whose file system has no birth times, gets a new token too.

**Test.** `a_copy_from_0_1_voids_its_token`.
