# H774. A clone of a disk image answered for lost dates

**Found by** a review of the fix for [H209](H209-retiring-the-first-depot-ends-reads-of-old-dates.md), which caused it.

**How it showed.** A depot was cloned from an image that had yet to learn of its loss. It gave the old value for a lost date, even once the image refused that date.

**Cause.** The times that a source had lost were passed on only during the clone.

**Fix.** [A source tells of gaps that it finds later, and a clone looks for them too](../a-clone-answers-for-its-sources-dates.md).

**Tests.** `crates/larchdb/tests/history/a_copied_disk_is_not_believed.rs`.
