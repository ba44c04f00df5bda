# N39. A disk that was nearly full for a moment cost a finished upload

**Found by** an audit of the core. The fix of N30 had missed this rule.

**How it showed.** Another program left a serving depot 3 MB for 7 seconds, near the end of a van's upload of 16 MB. A collection ran, and the van sent it all again.

**Cause.** Idle downloads keep at most half of the free room. One that was whole, and waited for room to be unpacked, had not grown since the last collection, and so counted as idle.

**Fix.** Beside a server or a sync, a download is idle only a minute after a collection first saw it at its present size.

**Test.** `beside_a_server_a_whole_download_outlasts_a_moment_with_little_room`, in `crates/larchdb/tests/room/a_slow_download_outlasts_collections.rs`. It failed without the fix.

**Cost.** An abandoned download keeps its room for a minute longer, unless the disk is full for ten seconds. Stored deltas still give way at the first collection that
finds them taking over half of the free room, and a van that is far behind then compares trees.
