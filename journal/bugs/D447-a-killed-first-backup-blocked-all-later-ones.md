# D447: A killed first backup blocked all later ones

- **Found by:** killing `backup --update` at each system call.
- **Showed:** every later run refused the folder as not empty.
- **Cause:** the file that probes the folder's modes was left behind.
- **Fix:** a first backup removes it.
- **Test:** `a_killed_first_backup_stops_no_later_one`.
- **Cost:** None.
