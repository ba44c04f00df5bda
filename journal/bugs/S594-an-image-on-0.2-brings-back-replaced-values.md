# S594: An image on 0.2 brings back replaced values

**Found by.** The review of the latest fixes.

**How it shows.** A van of 0.2 saves, is imaged and syncs. The restored image syncs the same saves. Though nothing was undone, each key becomes a conflict, `get` returns the old value, and a deleted key is back. No side is lost.

**Cause.** The fix of [S209](S209-an-image-on-0.2-brings-back-a-save.md) doubted every write of the image's commit, and never compared it with the original's.

**Fix.** A depot doubts only the keys and fields that the original did not write alike. It remembers the pair, and doubts more if the original's write is withdrawn later. That costs one record for each pair.

**Test.** `saves_that_such_an_image_only_repeats_stand_until_the_original_takes_them_back`, in `crates/larchdb/tests/format_2_still_opens/copies.rs`.
