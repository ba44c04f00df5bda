# A17. Cursors expired after an undo or a join

**Found by** an earlier review.

**How it showed.** A watch exited with 12 after `undo`, with no collection. It did the same at a commit that had joined a conflict,
though the commit was kept.

**Cause.** A version in the middle of a commit was found only in the log of moves, from which `undo` removes it. A side that a save
adds names no commit, but the rebuilt version's does, so the stamps differed.

**Fix.** `undo` keeps the version that it leaves, until the next collection. If the rebuilt version has the wrong stamp, the branch's
own commits are applied as they were saved.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`.

**Cost.** One small record for each undo.

**What failed.** Rebuilding the head at each such commit would have changed the stamp under a caller's guard, and done nothing for
cursors that exist.
