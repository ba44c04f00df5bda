# R3101. A pick overwrites an earlier pick that changed nothing

**Found by** random stories of taking back, in one of 20,000.

**How it shows.** A crew changes a lot and changes it back. The office reverts both commits, picks the second, and then picks the first. The first commit's value stands with no conflict.

**Cause.** The key already had the second commit's value, so that pick made no write, like any save of an unchanged value. The other pick then finds no later write.

**Open.** No fix has been tried. A pick could commit such a value as a file's agreeing edit does.

**Test.** [A script](../../checks/open_bugs/a-pick-overwrites-an-earlier-pick-that-changed-nothing.sh) that is expected to fail.
