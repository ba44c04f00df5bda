# N131. A depot's new key hid that it was shut out

**Found by** `larch-sim --replay 31007488`, at 15f51d1e. No answer was wrong, but one depot stayed apart for good, and every replica called itself healthy.

**Cause.** A thief revoked depot-2. The operator's ruling was lost when depot-2 was restored, and so was the new key that it had given depot-3. The fleet refused depot-2, and its `status` said so.
Then it ran `larch rekey`. That wiped the note of the refusal, although a key that a revoked key signs is no better. It also shut out depot-3, which depot-2 did not remember admitting, and all whom depot-3 had admitted.
From then on each end refused the other before reading its refusal, so no new note was made.

**Fix.** A key that a depot gives itself leaves the note. The note also keeps its weight when its author is out only through this depot's own retired key.
A ruling or another depot's admission ends it, as before. The simulator's checks and its operator are unchanged.

**Not chosen.** Believing the refusal of a peer that is itself refused. Any stolen van could then make a depot report that it is shut out.

**Test.** `a_restored_depot_that_was_refused_still_says_so_with_a_new_key`, in the simulator.
