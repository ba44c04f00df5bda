# L2533: A late split overrules a deletion unasked

**Found by** random stories of survey crews, seed 301255.

**How it showed.** A file split a lot that another crew had deleted. Choosing the split brought the land back, though no side showed the deletion.

**Cause.** The file's deletion of the parent agrees with the absent key, and so is no write.

**Fix.** Open.

**Test.** `checks/open_bugs/a-late-split-overrules-a-deletion-unasked.sh`, which is expected to fail.
