# N102. A clone from a following depot never ended

**Found by** `python -m checks fleet --seed 501`, once. A van was revoked and cloned again, just after a depot had been restored and while a third was cut off. The clone followed mainline for 180 s, and did not return.

**Likely cause.** A depot ends a `sync` or a clone once all commits that were ready at its start have left its inbox. The following depot still had 16 commits of the revoked key there, which its leader had barred and so never merged.
If it took them for ready at the start, it would wait for as long as the leader kept stepping.

**Fix.** It looks again every 20 s, and stops waiting for commits that are no longer ready.

**Not confirmed.** Clones from the stores that the run left behind all ended, with the old code too. So there is no test, and the known issues keep a line for it.
