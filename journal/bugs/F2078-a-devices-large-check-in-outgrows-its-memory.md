# F2078: A device's large check-in and sync outgrow its memory

**Found by** the review of known issues.

**How it shows.** A device should need at most 256 MiB. One field was edited in 30,000 parcels of 100 vertices each, in a release build on a device:

| Peak, MiB | 2 cores | 32 cores |
|---|--:|--:|
| `checkout` | 165 | 189 |
| `checkin` | 201 | 220 |
| The `sync` that sends it | 397 | 567 |

**Open.** The check-in fits at this size. SQLite's cache may take 64 MiB of it, and the node cache 32. The sync does not fit, and its memory has not been traced.
