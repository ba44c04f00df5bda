# C2943. The manual's backup lacked most photos

**Found by** an independent test that followed the manual with four depots, and then lost them all.

**How it showed.** The restored depot lacked 12 of 16 photos. `backup` had exited with 0 and said nothing.

**Cause.** The manual said to back up the first depot. An attachment is kept by two depots, so with more than two, no one backup has them all.

**Fix.** The manual has you back up every depot, and restore each that you lose. In a fleet of three or more depots, `backup` says that it has only its own depot's attachments.

We considered having `backup` fetch the others. With eight depots that takes four times the room, and makes a backup depend on links. Counting what is absent would scan all of mainline every night.

**Test.** `checks/tests/backups-by-the-manual-keep-every-photo.py`.
