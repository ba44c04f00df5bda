# S92. A conflict lacked a side that the oracle wanted

Three seeds of the crew model had one symptom and three causes. Each is a history in `rare_meetings_end_right.rs`.

| Seed | Cause | Fix |
|---|---|---|
| 91031553 | An `undo` reopened a conflict, and a disk image put it in doubt. A doubted put-back became an ordinary write, and an ordinary write that leaves a conflict writes only the sides that it adds. So the side that had been chosen was not written, and another crew's edit took it away | A doubted put-back writes every side that it went back to, as an undoubted one does. This is part of rule 4 |
| 91044535 | A van works a conflict of records out by values, so a row that repeats one of its sides is committed as a join ([S57](S57-a-row-that-repeats-a-worked-out-side.md)). It did so only while merging by field was on. Commits that were made while it was on go on merging by field | The van does so in any fleet that has ever changed the setting |
| 91018536 | The oracle. A crew deleted a record, made it again, and resolved a conflict of that record with a text. The new record was doubted. The oracle allowed the resolution to replace the deletion in the two fields that it shared with that record, and still wanted the deletion in the third | A deletion is one write. The oracle now lets it go whole in just this case, and the history pins the end |

A search for the first two found one more fault of the oracle, at seed 110004272. An undone merge leaves only its last value, but the oracle wanted a side that a pick in that merge had added, and that the
merge had then resolved. It now allows that side to go, and a history pins the end.
