# D51. Salvage of a first log left "an unfinished clone"

**How it showed.** A new depot or van lost the first 4 KiB of its log. `salvage` succeeded, and then every command called the replica an unfinished clone.

**Cause.** Until its first collection, a replica's key was in one commit of the log. Only the log's first frame has a second copy, and a first log's is empty.

**Fix.** `init` and `clone` end by starting a new log, so the key is in a first frame. So does an upgrade. A replica that has not been upgraded may still lose its only copy. It then takes
the identity that a later commit has, if any does. Failing that, a founder becomes the only depot of a new fleet and says so, since its data must be within reach.
A clone that still has the key that it joined with stays unfinished, because running `clone` again keeps it in its fleet.

**Cost.** One more log is started at each `init` and `clone`.

**Tests.** The first three in `no_sector_takes_a_key.rs`.
