# R2367. The rest of a slip that 0.4 had rejected in part merged unasked

**Found by** a second reading of the fix, with a script on real processes. No release has this bug.

**How it showed.** 0.4.0 rejected one range of a wrong import. After the upgrade, rejecting another save merged the rest of the import.

**Cause.** Review learnt of a narrowed rejection only from rule 17.

**Fix.** If a rejection of 0.4 took overwrites, whatever is left of the saves that it took for the slip stays held.

**Test.** `checks/tests/the-rest-of-a-slip-that-0-4-rejected-stays-held.sh`. It needs a build of 0.4.0, and pytest skips it without one.
