# T209: An update exposed a new key

- **Found by:** the review of file systems and packaging.
- **Showed:** an update wrote a new key to a disk that all could read.
- **Cause:** only an empty directory was probed.
- **Fix:** every run probes.
- **Test:** `a_file_system_without_modes_is_refused_before_anything_is_copied`.
- **Cost:** None.
