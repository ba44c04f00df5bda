# N321. A dead link failed a sync on another

**Found by** the simulator.

**How it showed.** Two vans had several links. One was reset, and a sync on a sound one failed with that reset.

**Cause.** A failure to follow mainline is passed to every sync with the same peer, by name.

**Fix.** A closed link is not passed on, since following starts again on those that are left.

**Test.** The sample of seeds. It showed in `larch-sim --replay 146`.
