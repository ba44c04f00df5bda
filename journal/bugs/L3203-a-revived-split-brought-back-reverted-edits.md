# L3203: A revived split brought back reverted edits

**Found by** random stories of survey crews: seeds 713514 and 800039.

**How it showed.** A commit deleted a lot and gave its number to a piece, or a file split a lot and sold a piece. The commit was reverted, and the office then chose the split again for the sake of later work. The deletion or the sale came back with it.

**Cause.** Before a reverted change stood again, only its parents were compared with what it had found.

**Fix.** Its children's keys are compared too. A file's change that may hold an edit is refused unless the later work was made on that very piece.

**Test.** Those seeds, in `test_stories_that_once_ended_wrong`.
