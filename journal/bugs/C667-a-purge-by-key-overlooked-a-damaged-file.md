# C667. A purge by key overlooked a damaged file

**Found by** a review of the operator's tools on the real programs. It destroyed the good photo, and the damaged one's bytes stayed.

**Cause.** The list of a key's attachments skipped files that had been set aside.

**Fix.** It reads their labels too.

**Test.** `a_damaged_file_is_still_among_its_keys_attachments`
