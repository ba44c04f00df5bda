# N548. A sync just after a fork brings no mainline, and exits with 0

**Found by** the review of the core. A van that only reads synced three times with a restored depot, and got only a note.

**Cause.** `speak_up_now` gives the depots a minute from when the van's mainline arrived, unless the crew's own work is at stake.
A sync after that minute reports the fork and exits with 11.

**Open.** `checks/open_bugs/night/a-sync-just-after-a-fork-exits-with-0.py` shows it. No fix has been tried.
The van could speak up at once when each ledger has commits that the other lacks.
