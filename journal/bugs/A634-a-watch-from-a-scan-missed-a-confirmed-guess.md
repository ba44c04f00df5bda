# A634. A watch from a scan's stamp missed that a guess was confirmed

**Found by** the check of a fleet under load.

**How it showed.** A van reverted a commit and scanned, and the key was provisional. After a sync, a watch from that stamp did not name the key.

**Cause.** The versions before and after the sync have one stamp, and the watch took the later one.

**Fix.** Every scan gives a cursor, which covers its marks. For programs that resume from the stamp, each scan that shows marks also stores its cursor under that. The watch names every key that any of those scans marked otherwise than it is now.

**Limit.** Nothing is stored on a full disk, or past a collection, so only the cursor is exact.
Putting the marks in the stamp would change every stored stamp, and make guarded saves fail when nothing has changed.

**Cost.** Such a scan makes one small write, in the new table `scan-cursor/`.

**Test.** `a_watch_from_a_scans_stamp_says_that_a_guess_is_confirmed`
