# L2220: An equal split hides the deletion of a piece

**Found by.** Random stories of survey crews, seed 985 of `checks.land`.

**How it showed.** Two crews made the very same split, and one deleted a piece before it committed. The piece stood, with no conflict.

**Cause.** That commit has no write of the piece, and the two lineages agree.

**Fix.** Open. The deletion would have to start a new commit, or change the piece's lineage.

**Test.** `checks/open_bugs/an-equal-split-hides-the-deletion-of-a-piece.py`.
