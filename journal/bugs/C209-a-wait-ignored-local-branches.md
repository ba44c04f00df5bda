# C209. `wait --delivered` cleared a van that had work on a local branch

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It exited with 0, after a note.

**Cause.** Only the command looked at local work.

**Fix.** The wait itself ends with `Error::Unconfirmed`, in every interface, unless it is told to except local work. The simulator's drivers tell it so.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** A script that waits only to switch off needs `--except-local` if its crew keeps local branches.
