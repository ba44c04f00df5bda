# A634. A watch from a scan's stamp missed that a guess was confirmed

**Found by** the check of a fleet under load.

**How it showed.** A van reverted a commit and scanned, and the key was provisional. After a sync, a watch from that stamp did not name the key.

**Cause.** The versions before and after the sync have one stamp, and the watch took the later one.

**Fix.** A scan that shows provisional keys stores its cursor under its stamp, and a watch from that stamp uses it. Python and Rust scan a snapshot, which has its own cursor.

**What remains.** A stamp cannot tell two scans apart whose versions differ only in those marks, so the later scan counts. Nothing is stored for a scan with no marks, on a full disk, or past a collection.
Putting the marks in the stamp would change every stored stamp, and make guarded saves fail when nothing has changed.

**Cost.** Such a scan makes one small write, in the new table `scan-cursor/`.

**Test.** `a_watch_from_a_scans_stamp_says_that_a_guess_is_confirmed`
