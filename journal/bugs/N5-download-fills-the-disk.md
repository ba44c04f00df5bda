# N5: a download that did not fit took the whole disk, and collection did not free it

**Found by** an earlier review.

**How it showed.** A served van with 100 MB free was sent 140 MB. It kept 95 MB of partial download for three days, and its crew could not save.

**Cause.** Downloads were outside the disk's accounts. They began whatever the room, up to 48 steps ahead, and collection removed them only by age.

**Fix.** A van does not begin a step unless twice its delta is free, and fetches ahead only up to a quarter of the free room. A step that fills the disk
all the same is given up and collected at once. In a collection, idle downloads keep at most half of the free room, and on a full disk all
of them go, with their partial trees.

**Tests.** `a_step_that_cannot_fit_is_named_once_and_takes_no_room` and `a_partial_download_gives_way_to_a_full_disk` in
`tests/transfers_fit_the_disk.rs`, and the simulator's episode `SmallDisk`.

**Cost.** A disk that something else fills in mid-download loses that download. A van measures its store for each step.

**What did not work on paper.** Counting every download against half of the free room would have a van's own collection remove the large step that it
is applying, again and again. So one that is under way gives way only to a disk that is full.
