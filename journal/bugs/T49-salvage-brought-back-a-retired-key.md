# T49. Salvage brought back a retired key

**How it showed.** A depot lost the sector that held its `rekey`. `salvage` and `verify` passed, and its vans refused it.

**Cause.** As in [D51](D51-a-first-log-took-the-key.md), the new key was in one commit of the log, and nothing could make it again.

**Fix.** `rekey` ends by starting a new log, whose first frame has a second copy.

**The limit.** A key that an earlier release replaced is stored once until the next collection or the upgrade.

**Test.** `no_salvage_brings_back_a_retired_key` in `no_sector_takes_a_key.rs`.
