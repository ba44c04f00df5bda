# N134. The simulator blamed a refused bundle for bringing a merged commit

**Found by** `larch-sim --replay 41000096`, at 2fec3d6b. The check was wrong, and Larch was right.

Depot-1 merged van-3's commit, and later revoked van-3. Depot-3 heard of both, but lost its link before it had the commit. Van-3's bundle then brought it. Depot-3 refused the bundle and merged the commit, as it must, or the depots could never agree.

`BundlesDeliver` now lets a refused bundle move a depot only if it gains a commit that it did not hold, and that some mainline had already.
