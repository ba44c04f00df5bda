# C217. `verify` skipped or repeated attachments whose records moved

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It said "all sound" during a `revoke` without reading a damaged one.

**Cause.** It went through three tables in turn.

**Fix.** Each page is taken from all the tables together, by id.

**Tests.** `an_unreadable_attachment_is_damaged.rs`.

**Cost.** None.
