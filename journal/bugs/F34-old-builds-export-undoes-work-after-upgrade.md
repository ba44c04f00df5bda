# F34. A JSON Lines file that was exported before stamps undoes later work

**Found by** a tester.

**How it showed.** Imported unedited after the upgrade, a file from `e7d3cb9` puts back old values and deleted keys, and with
`--replace` deletes new ones. `e7d3cb9` kept the work. In the other direction, `e7d3cb9` stores a stamped CSV's `larch_base` in
every record, and refuses stamped JSON Lines.

**Cause.** The file has no stamps, so it is a program's list of writes. The changelog says to export such files again.

**Open.** `checks/open_bugs/old-builds-export-undoes-work-after-upgrade.sh` is expected to fail.

**Why it is not fixed.** Knowing such a file again would take the guessing that stamps replaced.
