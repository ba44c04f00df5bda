# N52. Nothing crossed a path that dropped large packets silently

**How it showed.** Behind a tunnel that sent no ICMP, each link opened, stalled at its first full packet, and was dialled again in the same way.

**Options.** Linux can probe for this, but only under a setting for the whole machine, which is off by default. Small segments on every link would cost
every fleet 1% in headers at 1,200 bytes, or 9% at 536.

**Fix.** After a link stalls, the end that dialled sets `TCP_MAXSEG` on the next, which binds both directions (`net/src/dial/segments.rs`). It goes to 536 bytes
only if 1,200 stalled too, before bulk had crossed both ways. A dial that fails or is slow shows a plain outage, and restores the full size.

**Cost.** Each one-off command on such a path first waits out one silence.

**Tests.** The three black holes of `checks/tests/test_bad_networks.py` cover both directions and families.
