# A2195. The PostgreSQL follower loaded again after each collection

**Found by** an independent test.

**How it showed.** A slow load outlasted the scanned mainline. The watch got 410, so the follower loaded the table again and never followed.

**Cause.** It resumed from the scan's stamp. A depot can make a dropped mainline again only from a cursor.

**Fix.** It stores `Larch-Cursor`. The message for an expired cursor no longer advises a stamp.

**Test.** `test_it_watches_from_the_cursor_that_it_stored_or_scanned`. The finder's script passes with a real PostgreSQL.
