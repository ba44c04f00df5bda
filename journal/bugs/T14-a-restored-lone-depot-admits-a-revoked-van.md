# T14: a restored lone depot admits a revoked van

**Open.** Found by the review before this round.

**How it shows.** The only depot is backed up, revokes a stolen van, and is restored. If the thief calls before any van that has heard of the revocation, he reads
later data and writes mainline. `status` warns of the restore, but `/health` is healthy.

**Cause.** The revocation exists only on the lost disk and on the vans that heard it. The thief's certificate is as good as theirs.

**What was considered.** None of these has been built.

| Remedy | Why not yet |
|---|---|
| Admit no van until another depot or the operator confirms the members | It closes the hole. But it also stops the vans from bringing back lost work and the revocation itself, stops the night of a depot that was only moved to another disk, and breaks every program that follows today's steps for a restore |
| Admit only a van that shows something from the lost time | The thief can too, if he synced between the backup and his revocation. And with nothing lost, no van gets in |
| Admit vans once two have called | A guess: neither need have heard |
| Keep revocations beside the replica, or add them to its backups | The first dies with the disk. The second misses copies that are off the machine |

The first is the one left to try.

**Test.** `checks/open_bugs/restored-depot-lets-a-revoked-van-in.sh`, which is expected to fail.
