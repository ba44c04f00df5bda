# C647. A reply confirmed a photo that it found damaged

**Found by** a review of the fixes to attachments.

**How it showed.** A round of bundles ended with 0, and only the retiring depot had a sound copy.

**Cause.** The header was written before the files were read, and a depot passed over a file that it had without reading its own.

**Fix.** A depot reads the files that its bundle will carry before it says what it keeps. It also reads its own copy of each file that another depot's bundle brings, and takes that one if its own is damaged.

**Test.** `a_reply_does_not_confirm_a_file_that_it_finds_damaged`

**Cost.** Those files are read twice. Damage to any other is still found only by `verify` or the monthly scrub.
