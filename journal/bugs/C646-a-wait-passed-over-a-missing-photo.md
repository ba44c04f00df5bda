# C646. A wait passed over a photo whose volume was away

**Found by** a review of the fixes to attachments.

**How it showed.** `wait --delivered` succeeded without a sound photo, after the office had deleted its key or a device had dropped its range.

**Cause.** A missing file counted as damaged, and a damaged one was excused unless the branch named it.

**Fix.** Only a file that was read and found damaged, and whose key is in the replica's ranges, is excused so. Any other is unconfirmed.

**Test.** `a_wait_counts_a_missing_attachment_whose_key_was_deleted`

**Cost.** A van that has lost an unsent file for good needs `--except-local` until the attachment is purged.
