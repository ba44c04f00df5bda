# C214. A bad sector in an attachment was not taken for damage (also C215, C216)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** A depot vouched for a photo that it could not read, reads never turned to the sound copy, and mending failed.

**Cause.** Only `verify` took `EIO` for damage. Mending wrote parts of blocks into the same file, which makes the file system read the bad block.

**Fix.** `Pieces` and the reading of labels turn a bad sector into damage, for every caller. Such a file is mended in a new one, which starts with its sound pieces.

**Tests.** `an_unreadable_attachment_is_damaged.rs`.

**Cost.** Mending a bad sector needs room for a second copy of that file.
