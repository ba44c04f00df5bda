# N54. A slow lookup outlasted the deadline, and its answer was thrown away

**Cause.** The lookup shared the handshake's 20 s, and ran on one of the runtime's blocking threads. It cannot be cancelled, and a runtime waits for those threads when it ends.

**Options.** A resolver library could be cancelled, but would pass over the machine's `nsswitch.conf`.

**Fix.** `net/src/dial/lookup.rs` runs one lookup at a time for each name, on a thread that nothing waits for, with 22 s of its own. A late answer serves the next dial,
and the last answer stands in while the name servers are down. The error names the lookup.

**Tests.** The unit tests of `lookup.rs`, and `a_dead_resolver_is_blamed` in `checks/tests/test_bad_networks.py`.
