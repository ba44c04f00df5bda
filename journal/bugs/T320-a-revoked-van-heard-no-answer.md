# T320. A van that was revoked during its sync heard only "no answer"

**Found by** the simulator.

**How it showed.** Its sync failed with "the peer refused: no answer".

**Cause.** The peer dropped the calls that it was answering before it said why, and each dropped call sends that refusal.

**Fix.** The peer gives its reason and closes the link first.

**Test.** The sample of seeds. It showed in `larch-sim --replay 6 --custody`.
