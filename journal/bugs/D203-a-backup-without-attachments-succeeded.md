# D203: A backup without attachments succeeded

- **Found by:** the review of the operator's tools.
- **Showed:** with their volume away, `backup` exited with 0.
- **Cause:** the copy only logged what it skipped.
- **Fix:** it returns that. The backup is finished, and the error is `BackupLacks`.
- **Test:** `a_backup_that_lacks_an_attachment_says_so_and_keeps_those_that_it_has`.
- **Cost:** every backup exits with 8 until the file is mended or purged.
