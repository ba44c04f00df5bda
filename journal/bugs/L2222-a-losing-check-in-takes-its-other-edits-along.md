# L2222. A losing check-in takes its other edits along

**Found by** the judge of land, on a random story.

**How it showed.** A crew sold or deleted a lot in a working copy, and then joined or split it there. When that change lost to a rival, the sale or the deletion went too.

**Cause.** Not traced. A check-in has only each row's last state, so the edit is probably never a write of its own.

**Fix.** None yet.

**Test.** `checks/open_bugs/a-losing-check-in-takes-its-other-edits-along.sh`, which is expected to fail.
