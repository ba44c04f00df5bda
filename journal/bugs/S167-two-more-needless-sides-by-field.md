# S167. Two more needless sides, by field

Nothing is lost, and the key is marked as a conflict. Release 0.3 ends both the same way. Later fixes to rules 10, 11 and 13 ended them, and their histories pass.

| Seed | What happened | Cause, from the depot's replay |
|---|---|---|
| 174035444 | A conflict was settled while a commit was written off, and reopened when that turned up | The lost commit wrote the same value as an older side. So it was higher than every side, and the resolution did not name [rule 10](../rule-10.md). Searching above the sides too should mend it |
| 174040690 | A restored copy edited one field of a guessed record. Another field, which the office had changed meanwhile, was disputed | The guess rested on a put-back that the copy doubted. The depot's check of the guess then had the edit write two more fields |
