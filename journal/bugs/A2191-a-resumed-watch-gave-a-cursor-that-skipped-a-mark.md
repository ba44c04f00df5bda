# A2191. A resumed watch gave a cursor that skipped a mark

**Found by** an independent test.

**How it showed.** A Python program stored `watch.cursor` before the first move. Resumed from that, it never heard that a key had ceased to be provisional.

**Cause.** The cursor was made afresh from the version that had been found, which had today's mainline.

**Fix.** That version keeps the cursor that it was found by, in Rust too.

**Test.** `a_resumed_watch_stands_at_its_cursor_until_it_has_reported_that_a_mark_has_ended`.
