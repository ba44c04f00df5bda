# N721. A sync that is cut off by a revocation can say only "no answer"

**Found by** the simulator, in three of 10,000 seeds, such as 640001410 on a build of about 79987f55.

**Cause.** By reading: a depot that ends a conversation drops the answers that it owes, and then says why. The caller can fail on the first of those.

**Open,** with no test. We tried having `visit` wait five seconds for the reason after a dropped request. Two tests that revoke a van during a slow sync passed
without that wait too, and later builds play those seeds differently. So the change was not shown to help, and was left out.
