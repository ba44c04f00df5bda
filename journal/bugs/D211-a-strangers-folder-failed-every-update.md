# D211: A strangers folder failed every update

- **Found by:** the review of file systems and packaging.
- **Showed:** a file server's folder in `attachments/partial` gave exit code 9.
- **Cause:** the sweep opened every name for writing.
- **Fix:** it passes over names that Larch does not make.
- **Test:** `a_file_servers_own_folders_stop_no_update`.
- **Cost:** None.
