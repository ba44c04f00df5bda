# N53. A slow link was closed as silent

**How it showed.** A `sync` failed behind a modem's deep queue, or when a fast download slowed to a trickle.

**Cause.** Silence was judged by the bytes that the program had read. The kernel holds bytes back behind a lost packet, and until `SO_RCVLOWAT` is met.
A deep queue also makes one round trip longer than the 15 s allowed.

**Fix.** `net/src/silence.rs` judges for both the link and failover, from `TCP_INFO`. Any packet that arrives is life, in order or not, and so is the delivery of a backlog.
Prompt acknowledgements are not, since a frozen peer's kernel sends those. The limit grows by the round trip, up to 2 minutes. After a second without a frame, the socket wakes for any byte.

**Tests.** The unit tests of `silence.rs`, and `a_download_survives_a_trickle` in `checks/tests/test_bad_networks.py`.
