# M2280. A save was confirmed though `acknowledged` could not be written

**Found by** a reading of the code.

**How it showed.** After a failed write or fsync of that file, and then a power cut, damage to the save passed for a torn write. The save went in silence.

**Cause.** The store ignored every failure of that file.

**Fix.** Such a save now fails, with an unknown outcome, as after a failed fsync of the log. Only a lack of room for the file is still tolerated, since a full disk could not be freed otherwise.

**Test.** `no_failed_write_leaves_a_confirmed_commit_without_a_witness`.
