# N56. A paused van cost 64 MB a day of its neighbour's dialling

**Cause.** A pause counted as any other failure, so the neighbour made a whole handshake every 3 s.

**Options.** A longer wait between dials would also delay the link after `resume`.

**Fix.** The paused end keeps the connection, with no heartbeats, and closes it when it resumes. The caller dials again then, or after 5 minutes (`sync/link/rests.rs`).
That is 12 handshakes an hour in place of 1,200. A peer of 0.2 hangs up at once, so the wait for it doubles up to a minute.

**Tests.** `a_paused_peer_is_dialled_once_and_linked_when_it_resumes`, and the unit tests of `rests.rs`.
