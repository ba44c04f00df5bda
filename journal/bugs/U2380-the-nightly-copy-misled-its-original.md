# U2380, U2383. The nightly copy misled its original

**Found by** an independent test of the new guide, before it was released.

**How it showed.** Once upgraded, the real depot decided that it had been restored. It voided its HTTP token and its invitations, and refused some dates. From 0.1, saves that the office had since undone came back as conflicts.

**Cause.** The copy is a restored depot, and so left a keepsake with the new depot, which showed it to the original. And a backup of 0.1 has uncommitted saves, which the copy sent.

**Fix.** `sync --from-copy` leaves no keepsake, and refuses a copy with uncommitted saves.

**Test.** `a_passing_copy_gives_its_depots_work_and_counts_as_no_copy_of_the_peers`.
