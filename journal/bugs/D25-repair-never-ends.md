# D25. Repair never ended on a disk that could not read what it had mended

**Found by** an audit.

**How it showed.** `verify --repair-from` went round for ever, and kept one more `unread-` file each time. e7d3cb9 loops too.

**Cause.** It went on while the peer gave any node.

**Fix.** Another round needs less damage than the last, or a node that no round has met.

**Tests.** `mending_goes_on_only_while_it_gets_somewhere` in `crates/larchdb/src/sync/repair/mod.rs` tests that rule alone.

**Cost.** None on a disk that works. A server on such a disk still tries again every half minute, and each try keeps a file.
