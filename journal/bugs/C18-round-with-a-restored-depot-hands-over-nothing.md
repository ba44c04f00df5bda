# C18. A round of bundles with a restored depot handed over nothing, and did not say so

**Found by** a tester.

**How it showed.** Depot e was restored, and depot d began a round. All four commands exited with 0, and e still lacked d's work. A second round mended it,
but an operator who retired d after one would lose what only d had.

**Cause.** d's bundle holds only what it has merged since the two last had a mainline in common, and the restore took e back before that. The reply
shows it, but `take_outlook` reported a gap only on a van.

**Open.** `checks/open_bugs/round-with-a-restored-depot-hands-over-nothing.sh` shows it.
