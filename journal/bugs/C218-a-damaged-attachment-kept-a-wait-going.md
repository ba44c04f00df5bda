# C218. A damaged attachment kept `wait` from ending

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It neither ended nor named the damage.

**Cause.** It waited for a file that could never be sent.

**Fix.** Once only such files are left, it fails with the damage. It succeeds if their keys no longer refer to them.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** None.
