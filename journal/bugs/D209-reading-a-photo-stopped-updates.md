# D209: Reading a photo stopped updates

- **Found by:** the review of attachments and room.
- **Showed:** after reading a photo that a backup lacked, updates were refused.
- **Cause:** the read dialled a depot, which made the backup a restored replica.
- **Fix:** an unused backup asks no peer.
- **Test:** `reading_an_attachment_that_a_backup_lacks_leaves_it_a_backup`.
- **Cost:** a restored replica must save or sync before it fetches attachments.
