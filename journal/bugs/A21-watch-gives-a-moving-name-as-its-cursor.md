# A21. A watch gave a moving name as its cursor

**Found by** an audit.

**How it showed.** `watch --since nightly` named `nightly` as its cursor. After the tag was made again, a resumed watch skipped
changes.

**Cause.** The program echoed its argument.

**Fix.** It names the cursor of the version that it found. Only an argument that is itself a cursor or a stamp is echoed.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`.

**Cost.** Such a cursor can expire once the name has moved, with exit code 12.

**What failed.** A first fix listed the names that move, and forgot that a tag can be made again.
