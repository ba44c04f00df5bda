# D207: An update broke a hard linked copy

- **Found by:** the review of file systems and packaging.
- **Showed:** a copy made by `cp -al` did not open after the next update.
- **Cause:** `head` and the log are written in place.
- **Fix:** such files first get inodes of their own.
- **Test:** `a_copy_made_with_hard_links_stays_as_it_was`.
- **Cost:** None.
