# S92. A conflict lacks a side that the oracle wants

**Open.** Three histories in the crew model's `rare_meetings_end_right.rs` are expected to fail. In each the key ends in conflict. No cause has been traced, and the oracle may be at fault.

| Seed | What happens |
|---|---|
| 91018536 | By field, a crew deletes a record, makes it again and edits it. Its van is restored from a raw copy, and settles a conflict there. One side is then the first record, and not the deletion |
| 91031553 | A disk image delivers a resolution that its original undoes. Another crew edits the resolved value. That value is no side, though the deletion that it beat is |
| 91044535 | Merging by field is turned off between two writes. An imported row equals a side, and so saves nothing. A put-back then takes one of that side's fields away |
