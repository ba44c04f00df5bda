# M2306. Second copies kept a file or a bundle out for good

**Found by** an independent test.

**How it showed.** On a full van with 120 MB of second copies, every import of a file of 50 MB exited with 9. So did every `bundle apply` of 35 MB of mainline (M2307).

**Cause.** Second copies give way only to a need that is known. These jobs stated none before they filled the disk, and so got only 16 MiB.

**Fix.** After a try has filled the disk, the commands ask for twice the file's size, and then four times. No copy goes unless that much can be had.

**Test.** `copies_keep_out_no_bundle`.
