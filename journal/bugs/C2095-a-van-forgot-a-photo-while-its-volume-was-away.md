# C2095. A van forgot a photo while its volume was away

**Found by** an independent test.

**How it showed.** It heard that the restored depot lacked the photo, and dropped the record. It sent nothing once the volume was back.

**Cause.** One of three places took a missing file for gone without looking at the volume.

**Fix.** One function now says whether a file is gone.

**Test.** `a_van_forgets_no_file_while_its_volume_is_away`.
