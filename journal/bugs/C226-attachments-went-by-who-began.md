# C226. Attachments travelled rightly only if their van began the exchange (also C227, C228)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** A depot's `sync` with a van gave it photos and took none. Rounds that a depot began carried every photo for ever. A van's reply to a neighbour carried none.

**Cause.** The direction followed from who began.

**Fix.** It follows from the two roles. A depot asks a van to `Give`, and answers a reply's questions in its next bundle.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** A depot's first bundle has word of up to 16,384 attachments that replies asked about.
