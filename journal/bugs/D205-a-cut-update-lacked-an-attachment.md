# D205: A cut update lacked an attachment

- **Found by:** the review of the operator's tools.
- **Showed:** a killed update left records with no file.
- **Cause:** late files were copied after the records changed.
- **Fix:** the files of the moment go first.
- **Test:** `an_update_that_cannot_copy_a_late_attachment_leaves_the_earlier_backup`.
- **Cost:** None.
