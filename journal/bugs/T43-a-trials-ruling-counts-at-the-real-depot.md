# T43: a trial's ruling counts at the real depot

**Open.** Found by a tester of the fixes. The last repair to [T33](T33-drill-then-rekey.md) widened it.

**How it shows.** A backup is tried out at its depot's own path, against the manual's advice, and `recover` is run there. The real depot is put back, and takes that ruling.
A stolen van that the trial reinstated is a member again. A van that the real depot had reinstated since the backup is out again.

**Cause.** The trial writes to the depot's record of revocations. The real depot cannot tell that from having been rolled back in place, where it must take its rulings back:
dropping them let a stolen depot in. That was the worse fault, since it needs no wrong step, so the repair stays.

**The fix left to try.** Start a hold whenever the record has a ruling that the roster lacks, before taking it. The simulator and the model of thefts predict each hold, and must learn this one.

**Test.** `checks/open_bugs/trial-ruling-lets-a-thief-in.sh` is expected to fail.
