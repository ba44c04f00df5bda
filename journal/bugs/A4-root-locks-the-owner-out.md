# A4. Root locked the owner out by saving from Python

**Found by** an earlier review.

**How it showed.** Root's save made files that only root could read, and every command of the owner then exited with 9.

**Cause.** Only the program checked who owns the files.

**Fix.** The library checks it in `open`, `salvage` and `clone`.

**Tests.** `crates/larchdb/tests/members/only_its_owner_opens_a_replica.rs`.

**Cost.** A Python or Rust program that runs as another user, root included, is now refused even if it only reads.
