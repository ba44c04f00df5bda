# F34. A JSON Lines file that was exported before stamps undoes later work

**Found by** an audit.

**How it showed.** Imported unedited after the upgrade, a file from `e7d3cb9` puts back old values and deleted keys, and with
`--replace` deletes new ones. `e7d3cb9` kept the work. In the other direction, `e7d3cb9` stores a stamped CSV's `larch_base` in
every record, and refuses stamped JSON Lines.

**Cause.** The file has no stamps, so it was a program's list of writes, and a collection threw away what `e7d3cb9` remembered of it.

**Fix.** Those records are kept, and moved on at each collection as before. A file with no stamps is like one of them if it has half of
its keys, mostly repeats its rows, or is imported with `--replace`. The keys that have changed since are then refused by name. Nothing is
merged or dropped on that likeness, and the file's name does not count.

**Tests.** In `crates/larchdb/tests/format_2_still_opens/main.rs`, on the stored fleet: `an_old_export_of_json_lines_undoes_no_later_work`,
`a_list_of_edits_is_saved_unless_it_mostly_repeats_an_old_export`.

**Cost.** On a replica that `e7d3cb9` made dumps on, a program that imports most of such a dump's keys needs `--overwrite`.

**What cannot be fixed.** A few edited rows cut from an old export are the very bytes of F14's list, on the very same replica, and that must
be saved. So is the whole file on a replica that does not remember it, as none does for 0.1's. The changelog says to export again.
