# C570. A reply confirmed a file that its maker had lost

**Found by** a review of custody on the real programs.

**How it showed.** After a depot's volume was replaced, a round with `--attachments 0` ended with 0, and only the leaver had the photo.

**Cause.** A bundle listed each file that was due, even if it was not there, and the list counted as proof.

**Fix.** It lists only files that are in place.

**Test.** `a_reply_does_not_confirm_a_file_that_its_maker_has_lost`
