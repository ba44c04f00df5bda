# R632. Rejecting a slip brought back the morning's deleted records

**Found by** the review of the core, with a script on real processes.

**How it showed.** A crew deleted ten records, and imported a wrong file over all. After `reject` the ten were back, and nobody was told.

**Cause.** Only replaced values were kept, and not deletions.

**Fix.** `reject` withdraws [a span of saves](../rejecting-a-span-of-saves.md), so earlier deletions stand.

**Test.** `a_slip_that_overwrote_its_keys_any_number_of_times`.
