# D49. Failed reads of sound data are sometimes called damage

**Open.** Nothing is lost, and the command works when it is repeated.

**Found by** a tester of the outside check, in 12 of 2,481 faults that were injected at single system calls.

**How it shows.** `verify` exits with 8 and not 9 after one failed read of a stored delta, or several of nodes. After several, `backup` says "malformed data in the copy".

No fix was tried. It has no test of its own, since the reads that show it differ from build to build.
