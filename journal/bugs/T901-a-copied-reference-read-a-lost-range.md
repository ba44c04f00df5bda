# T901. A copied reference read a photo from a range that the member had lost

**How it showed.** A contractor copied a photo's reference to another key. Its limits were then narrowed to leave out the photo's own key, and the photo still read.

**Cause.** Peers check the key on an attachment's label. A replica did not check it for a file that it already had.

**Fix.** It checks there too. The bytes stay on that disk until the cache drops them.

**Test.** `a_copied_reference_reads_no_photo_from_a_range_that_is_lost`.
