# C205. `wait --delivered` trusted old word of attachments (also C206 to C208)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It succeeded after the depots had lost photos that the van still had.

**Cause.** The cache was asked about once for each link, only of a lone depot that was linked directly, and only for the newest 512.

**Fix.** Each link and each wait asks about all that the van attached or carried and still has, by any route. A neighbour that is offered one again doubts what it had heard.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** Each wait and sync asks about the whole cache: 16 bytes up and up to 66 down for each attachment, and a round trip for each 512.
