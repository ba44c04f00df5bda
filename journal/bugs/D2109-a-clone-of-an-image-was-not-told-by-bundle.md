# D2109. A clone of a disk image was never told by bundle

**Found by** an independent test.

**How it showed.** The source refused a date that it had lost, and its clone gave a wrong mainline for it, however many bundles they exchanged.

**Cause.** Word of such gaps travelled only on links.

**Fix.** Bundles between depots carry it. Making it a signed decision would have been one route fewer, but it is found inside batches that cannot sign.

**Test.** `a_clone_of_a_disk_image_hears_of_the_lost_time_by_bundle`.
