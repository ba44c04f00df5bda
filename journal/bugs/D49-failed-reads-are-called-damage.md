# D49. Failed reads of sound data were sometimes called damage

**Found by** an audit of the outside check, in 12 of 2,481 faults that were injected at single system calls.

**How it showed.** `verify` exited with 8 and not 9 after one failed read of a stored delta, or several of nodes. After several, `backup` said "malformed data in the copy".

**Cause.** A bad sector must be mended as wrong bytes are, so the checks of nodes and deltas put both in one list, and forgot which was which.

**Fix.** They also say whether any bytes were wrong or missing. If none were, `verify` and `backup` blame the disk. What is mended or set aside has not changed.

**Option not taken.** Reading again after a pause would tell a bad sector from a loose cable only if the pause were the longer.

**Cost.** A sector that never reads also exits with 9. The message names `--repair-from` for that. Python's `Verified.damaged` still counts both kinds.

**Tests.** `no_damage/failed_reads.rs` fails one read, and four, from each read in turn.
