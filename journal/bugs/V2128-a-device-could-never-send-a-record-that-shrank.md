# V2128. A device could never send a record that shrank

**Found by** an independent test.

**How it showed.** One key had a value of 110 KB and then 60 short ones. Every sync of the device failed with "malformed run of commits", and so did bundles.

**Cause.** The receiver counts a key's first value again for each later one, against its limit on memory. The sender did not.

**Fix.** The sender counts those too, and sends a shorter run.

**Test.** `the_sender_counts_all_that_the_receiver_does_when_a_record_has_shrunk`.
