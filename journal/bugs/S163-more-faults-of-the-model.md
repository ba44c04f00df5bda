# S163. More histories that the crew model misjudged

The model has these corrections, but for that of seed 172009817. That one was a fault of Larch, [S355](S355-a-vans-record-can-be-wrong-until-it-syncs.md), so the check is as strict as it was.

Release 0.3 ends each of these the same way.

| Seed | Called | What happened | Fix |
|---|---|---|---|
| 172002913 | `Lost` | A step of mainline brought a van its own report, beneath an open save. The model took the report for a seal, and found the save in no commit. It was still open, and arrived | Reports are set aside first |
| 172009013 | `Lost` | A row repeated a side that only a doubt gave, and so changed nothing. The model required it of an older mainline, which lacked the doubt | It is required once mainline has all that the crew's had |
| 172009817 | `Lost` | By field, a save repeated the record that its van showed. The depot had that record's fields in two sides of a conflict | The save is committed |
| 172003557 | `WrongView` | A restored image did not show a local branch's write that its original had merged and sent. The new check for [T96](T96-pending-work-hides-a-kept-side.md) asked more than a branch looks for | It asks only for the default branch's writes |
| 173054741 | `Lost` | An edit of `zone` was sealed just as word came that merging by field was off, and was put back under a deletion. The model required the put-back's `owner`, which the deleting crew had been shown | A put-back is required only in fields that its target surely wrote |
| 180002195 | `FalseConflict` | An import was refused for two rows, one of which had no stamp and repeated a guess. The model answered with `--keep-mine`, and did not expect that row to be saved | A row that is kept so counts as meant |
