# D213: Salvage stranded attachments

- **Found by:** the review of the operator's tools.
- **Showed:** a sound file was never sent or backed up.
- **Cause:** only `serve` took in files that had no record.
- **Fix:** so do salvage, backup and noticing a copy.
- **Test:** `a_van_sends_its_later_attachment_and_remembers_a_later_purge`.
- **Cost:** each lists the folder of attachments.
