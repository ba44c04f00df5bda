# N3282. Two readings of a link's counts raced

**Found by** a run of the whole test suite, once.

**How it showed.** `a_cache_whose_ids_outlast_a_link_holds_up_neither_a_new_photo_nor_a_wait` panicked with an overflow. A release build would have wrapped, and held attachments back for a moment.

**Cause.** To see whether edits were arriving, a sender of attachments read the bytes of all answers, and then subtracted those about attachments. An answer that arrived between the two readings could make the second the greater.

**Fix.** It adds up the other channels, and subtracts nothing. A search of the code found no other difference of two such readings.

**Test.** None, since no test can choose that instant.
