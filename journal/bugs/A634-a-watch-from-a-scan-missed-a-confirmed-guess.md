# A634. A watch from a scan's stamp missed that a guess was confirmed

**Found by** the check of a fleet under load.

**How it showed.** A van reverted a commit and scanned, and the key was provisional. After a sync, a watch from that stamp did not name the key.

**Cause.** The versions before and after the sync have one stamp, and the watch took the later one.

**Fix.** Every scan gives a cursor, which covers its marks. For programs that resume from the stamp, each scan that shows marks also stores its cursor under that. The watch names every key that any of those scans marked otherwise than it is now.

At first a collection dropped those records, and the watch then missed the key again. Now a record lasts as long as its stamp can be resumed from. If a collection has dropped what its cursor needs, the watch expires.
That alone would trap a program that scans again and gets the same stamp, so for the stamp that a branch still has, a collection keeps the marked keys themselves. A full disk uses its reserve, and a Python snapshot notes its stamp as a scan does.

**Limit.** Nothing is stored on a read-only disk, or for a stamp that a Rust program takes, so those need the cursor. The only harm is a mark that outstays its time.
Storing the record whenever a branch moves would cover both, but would give needless lines to nearly every watch that starts from a stamp.
Putting the marks in the stamp would change every stored stamp, and make guarded saves fail when nothing has changed.

**Cost.** Such a scan makes one small write, in the table `scan-cursor/`.

**Test.** `a_watch_from_a_scans_stamp_says_that_a_guess_is_confirmed`
